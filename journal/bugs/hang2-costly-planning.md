# HANG2: costly planning stopped all lookups

- **Found by** an independent model-run test of overload.
- **Symptom.** Sixteen tests of two polygons with 20,000 vertices occupied a coordinator, after their clients had left and beyond the time limit.
- **Cause.** Planning ran on virtual threads, which are not preempted, without a limit on concurrency or a check for cancellation.
- **Fix.** Statements above 4,096 characters are planned on a few platform threads, at most half of them for one user, within the time limit. Those up to 64 KiB have threads of their own, since an independent model-run test showed that two costly statements otherwise block all lists of IDs. The planner and the quadratic polygon tests check for an interrupt, and yield their carrier now and then. Operators see and can cancel a query while it is planned.
- **Cost.** A long statement starts a thread, and may wait for one.
- **Test.** `PlanningThreadsTest`; `JobRequestTest.plansAListOfIdsBesideACostlyStatement`.
