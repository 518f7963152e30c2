# HANG32: a queued wide download blocks all other large downloads (open)

**Found by** an independent model-run test of the fix for [CRASH29](crash29-wide-downloads-exhaust-heap.md), of which it is a regression. On a coordinator of 1 GB, one user read a VOTable of 900 `DOUBLE` columns at 1 MB/s, and a second requested one.
A third user's CSV of 8.5 MB then got no response in 20 s, against 0.3 s before that fix.

**Cause.** Each wide download reserves three quarters of the budget. The second is first in the `AdmissionQueue`, which lets no lighter request overtake it. By reading, two downloads of long rows do the same.

**Not yet tried.** Lighter requests could overtake while they together leave room for the waiting one. The fix of CRASH29 stays, since two such downloads exhausted the heap before.

**Test.** `ResultStreamerTest.admitsANarrowResultWhileASecondWideOneIsQueued` is expected to fail.
