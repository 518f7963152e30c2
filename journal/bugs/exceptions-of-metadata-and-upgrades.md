# Audit of the documented exceptions for metadata, upgrades and credentials

An exception is a bug if it allows a wrong result, a loss or a leak under default settings and the assumptions of
[guarantees.md](../../docs/guarantees.md). "Run" means real processes on one machine.

| ID | exception | verdict | reason or run |
| --- | --- | --- | --- |
| X1 | The guarantees assume random corruption, a working `fsync`, a majority of metadata disks and one surviving replica. | Physical limit. | Beyond them no copy of the data exists, or none can be told from a wrong one. If a majority is empty or damaged, the members wait instead of serving less (`MemberIdentityTest`). |
| X3 | Without a quorum, unqualified names fail after the lease, jobs and `mydb` are unavailable, and a job may end in ERROR. | Physical limit. | A coordinator cannot tell a missing quorum from a partition behind which a release was published. It gives an error, never an answer. Run: four executing jobs completed with the right result after two of three members were killed for 90 s. |
| X10 | A forced start, or the loss of a majority's disks, can lose writes; one missing member blocks a restart. | Deliberate, with two bugs, now fixed. | Only an operator's command accepts the loss, and omitted logs are kept. The wait is [unavoidable](k11-restart-while-a-member-is-down.md). An earlier forced start could overrule a later one, and a copy from a staging cluster could replace the store ([fixes](remainders-of-directory-identities.md)). |
| X11 | A backup holds no rows, records replica locations, and lacks later writes. | Physical limit, with one bug in a procedure, now fixed. | A restore is needed only beyond X1, or to change the number of members. That procedure lost the jobs between the backup and the stop; it now stops the coordinators first. Run: after a backup, two of five workers were drained and their replicas deleted; the restored cluster gave the same answers for its release and personal table, and `cluster health` succeeded. |
| X15 | A 0.1.0 member that has had a full disk can lose jobs. | Was a bug (LOSS8, LOSS9); the remainder is in released code. | Such a log has a gap. This version detects it, takes the rest from another member, and waits with all files kept if a majority has one (`MemberDamageTest`). A rolling upgrade restarts each member alone, as the changelog asks. Not repeated with a full disk under 0.1.0. |
| X16 | An upgrade restarts jobs, loads and downloads; new features, loads, `publish` and `drop` wait until all nodes are upgraded; no test mixes versions. | Hid [FAIL1](fail1-rolling-upgrade-from-0.1.0.md) and a stale release, now fixed. The rest is deliberate. | Repeating work loses nothing, and released code cannot learn a new protocol. Run: a load that was running during the upgrade, from either version, ended with the rows of an undisturbed one. From 0.1.0 it waits for the new coordinators. Run: after 10 of 400 publishes between a 0.1.0 and a new coordinator, the other still answered from the previous release; that is fixed too, and 0 of 800 did. |
| X36 | Without credentials, every local account and every caller through a tunnel is an operator. | Deliberate. | Such a server has one user and listens only on loopback, where TCP does not name the caller. It refuses other addresses, proxy headers, foreign host names and other sites' requests. |
| X37 | All nodes share one certificate; an operator's load reads any file that the nodes can read. | Deliberate. | Every node holds or relays any user's data, so separate keys would protect nothing. Loading files by path is the operator's job, and the role is trusted with the nodes' files. |

These earlier tests were also run with their fix undone, and failed: those of CRASH3 for ZooKeeper's threads, event loops and selectors, of CRASH10 for
a large directory, of LOSS17, of K32 and of HANG9. HANG9's still checks only that its options take effect, and no test covers the heap of CRASH10's backup.
