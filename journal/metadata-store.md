# The metadata store

## Problem
Job records and the release pointer must survive crashes, lost disks and disks restored from an old copy. ZooKeeper
assumes that a member never forgets what it acknowledged.

`MemberRestartTest.unguardedZooKeeperLosesAcknowledgedWrite` shows the consequence on ZooKeeper 3.9.6. Member 2 is down,
members 0 and 1 acknowledge a write and stop, and member 1 returns with an old directory. Members 1 and 2 elect a leader,
and the write is gone.

## When a restarted member may vote
| option | verdict |
| --- | --- |
| `zookeeper.db.autocreate=false` alone | Stops an empty member from voting, but an old disk looks like ordinary lag. The test above runs with it. |
| Start ZooKeeper on the old data once a leader is seen | Not built. If the leader dies before the member has synchronized, the member votes with its old log. |
| Copy the newest member's files over RPC | Not built: a second implementation of state transfer. |
| Start on an empty directory once a leader is seen | Chosen. ZooKeeper's own rule then withholds the vote until the snapshot has arrived. The former directory is kept until then, and returns if the leader disappears. |
| At a cold start, start all members after comparing logs | Not built. The stale members could still be the first majority. |
| At a cold start, start only a bare quorum that includes the newest log | Chosen. Every vote is needed, so ZooKeeper's election picks the newest. A new cluster is the same case with empty logs, so there is no initialization command. |

The cost is availability: with one of three members dead, a restart of another stops the store until the dead one returns
or an operator forces a start. Every restart also transfers a full snapshot.

`MetadataFaultTest` kills real members under a stream of writes, and empties or rolls back one disk per round.
Its first version passed 40 rounds, and also passed 12 rounds **with the guard removed**: it restarted all members
together, so the newest log won by luck. It now starts the stale majority four seconds early in every other round.
Without the guard it then reported lost writes within its default three rounds; with it, 5,114 acknowledged writes
survived 36 rounds.

## Publishing a release
Coordinators cache the catalog under a lease, so that a lookup needs no metadata request. A renewal is one transaction that
checks the catalog's version, so after any change a lease either acknowledges it or expires.

One write followed by a wait for acknowledgments is not enough: during the wait one coordinator answers from the new
release, and another still defaults to the old one. Blocking queries during the wait would stall them for a whole lease
when a coordinator is paused. Instead the first write only marks the catalog as switching. Coordinators that see the mark
confirm the catalog with a quorum write before each use, shared among concurrent queries, and the second write makes the
change. A publish took 44 ms with 12 workers. With one of two coordinators and the metadata leader cut off by a partition,
the command took 11.4 s, which is the lease. A flag has since replaced that quorum write ([release-switch.md](release-switch.md)).

## Virtual threads expired the session
On two saturated cores, an overloaded coordinator lost its session, and 7,874 queries failed with "no metadata quorum"
although all members were healthy. The first guesses were slow fsync and garbage collection. Thread dumps showed
ZooKeeper's send thread and the lease thread, both platform threads, blocked on monitors that virtual threads also use.
The explanation that fits is that the next owner was a virtual thread waiting for a carrier.

Virtual threads now hand requests to a pool of platform threads, and the lease shares no lock with queries. In one
75 s overloaded run each, one of the two threads was blocked in 3 of 6 dumps before, with a lost session, and in 0 of 6
after, without one. The two changes were not measured separately. A unit test that saturated the carriers passed on the
old code too, so it was not kept.

## Smaller findings
- Curator resends a transaction after a connection loss, which turns a success into a conflict with itself. Commits use
  the plain client and report an unknown outcome instead.
- The write barrier first updated `/`. Members then logged a digest mismatch on that transaction. With its own entry they
  do not.
- If every worker watched the membership, a restart of 1,000 workers would cause a million notifications. Reading single
  entries on demand was the first fix, but an all-to-all exchange still read one entry per pair of workers. A worker now
  checks one version number per interval while it uses the view, and reads it in batches of 500 after a change.
- ZooKeeper's snapshots are inconsistent without the following log, so a backup replays both into a new snapshot.

## Scale
`LargeClusterTest` runs complete worker runtimes in one JVM, limited to 6 processors of a shared machine, against one real
member. Few chunks have a file, so this measures coordination and not data transfer. Single runs:

| workers | chunks | start all | stage | publish | restart all | replace one worker |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 200,000 | 0.4 s | 7.6 s | 0.2 s | 0.7 s | 2.7 s |
| 1,000 | 20,000 | 4.3 s | 10.0 s | 0.5 s | 4.2 s | 2.0 s |

Both maxima together were not run, because every runtime holds its own copy of the manifest.
