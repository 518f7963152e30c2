# HANG17: with one member down, a temporary disk fault of a second stopped the store until the first returned

**Found by.** An independent model-run test, with a stall of 85 s.

**Cause.** The member halted after `disk.timeout`, so that a leader with a hung disk would be replaced. A member that has crashed cannot prove that its
disk is current, and waits for all the others ([K11](k11-restart-while-a-member-is-down.md)). The exit on a full disk had the same effect.

**Fix for a stall.** The member suspends its ZooKeeper peer instead. The peer ends its role, disconnects its followers, and starts no election until the
probe returns. The process has forgotten nothing, so it votes without a catch-up. A stopping peer waits for its log, so it must report itself as `LOOKING` meanwhile.
A synchronization is never cut short, since ZooKeeper would then acknowledge an incomplete log.
With a leader's file system frozen for 45 s and `disk.timeout=15s`, all 39 jobs, submitted a second apart, completed within 0.4 s each, and the member rejoined (one run).

**Fix for a failed write.** The member must still exit, because its log may end in a torn record. It first keeps every later sync from returning, and then gives
the others its final position, as after SIGTERM. The rule for restarted members is unchanged.

**Rejected.** Halting only if the others have a quorum fails when one of them stops after the halt. Closing ZooKeeper and starting another run blocks on the hung log.

**Limit.** An exhausted heap, or a failed write before the member has joined a quorum, is still a crash. The exit takes up to 4 s longer.

**Test.** `HungMemberDiskTest` and `MetadataFaultTest.exitsWhenItsTransactionLogCannotBeWritten`.
