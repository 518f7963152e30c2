# HANG1: one user's queries blocked all others on a node

**Found by** an independent model-run test of overload.

**How it showed.** Another user's query made no progress beside a cross join, a `UNION ALL` of 300 scans, or 14 long merges.

**Cause.** Admission shares queries between users, but a node gave out its scan permits, input buffers and threads for expensive scans in order of arrival.

**Fix.**
- Scan permits, the isolation permit and input buffers are now `AdmissionQueue`s, which have gained weights. One user gets at most three quarters, and always leaves
  room for another's largest request. A stopped task no longer waits for buffers.
- An expensive slice cannot be preempted, so each user has own expensive convoys, and always gets one thread and one segment. The operating system shares the cores.

**Cost.** One user alone runs 216 scan tasks on a small worker instead of 288. Expensive scans of different users no longer share reads, and
each such user may add one thread and one segment beyond the limits.

**Tests.** `UserSharesTest`, `StepDispatcherTest` and `AdmissionQueueTest.sharesSlotsByWeight`.
