# LOSS37 and HANG26: the shortcut after an orderly shutdown

- **Found by:** independent model-run tests of the metadata members, with signals, a failed link and a slow disk.
- **Symptoms:** A member that returned from SIGTERM elected a stale one, and acknowledged jobs and tables disappeared (LOSS37). The store stayed down after
  a restart beside one failed link, or after a SIGTERM while the survivor's disk was slow (HANG26).
- **Causes:** The startup policy decided only when ZooKeeper starts, which then accepted any majority. A witness kept the final position although the
  member had voted again without it. The policy assumed that the bare quorum's members reach each other. A witness dropped the record unless its role ended within 1 s.
- **Invariant:** A member neither leads nor follows with a log that lacks a committed write that it has acknowledged. A write's quorum and a leader's
  quorum share a member, so no election discards a write.
- **Fix:**
  - A restarted member gets a required position: the newest log of all members, or its own final position. `ElectionGuard` rejects each election
    result below it, before the member accepts an epoch. A member whose catch-up fails does not vote with its partial copy.
  - A final position serves one process. Each process claims it from a witness before it starts ZooKeeper (`ShutdownRegistry`). The record then
    depends on no epoch or timeout of the witness.
  - A running member reports what it has synced, and not only what it has applied.
  - Safety no longer depends on the bare quorum, so the other members vote too after 3 s without a leader.
- **Cost:** Two more requests for each start and stop. With one of three members down, a second that returned from SIGTERM and stops again before it has
  served waits for the missing one. Members of 0.4.0 and 0.5.0 do not use each other's final positions, so upgrade a member only while all others are up.
- **Not covered:** A forced start cannot claim from the members that it omits.
- **Tests:** `ElectionRecoveryTest`. `ElectionModelTest` runs the real policy against a model of three and five members, 3,000 seeds of 1,500 steps each, with pauses,
  crashes, SIGTERM, delayed requests, and empty and old disks. It finds a loss if the guard or the claim is omitted.
