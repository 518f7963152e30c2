# Reads of another user's read-only file bypassed the disk scheduler

**Found by.** Reading `ScheduledChannel` against the semantics of `mincore`, which `MemorySegment.isLoaded` calls.

**Cause.** Linux reports every page as resident if the process neither owns the file nor may write it. A load's input is often such a file, and its reads
then competed with lookups without waiting.

**Fix.** On a contended disk, all reads of such a file are scheduled. A process of user `nobody` read an uncached file of root, of 32 MiB:
the scheduler counted 0 bytes before, and all of them after.

**Cost.** Cached parts of such a file wait too. `preadv2` with `RWF_NOWAIT` could tell them apart, but starts the read that is to be scheduled; it was not tried.
`OpenFile` still trusts the answer, because a worker writes its replicas itself.

**Test.** None in CI, since it needs two users.
