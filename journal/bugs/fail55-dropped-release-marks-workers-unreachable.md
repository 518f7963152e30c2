# FAIL55: lookups on a dropped release made their coordinator avoid every worker

**Found by** the project's fault test (seed 703): lookups of 2.1 to 3.5 s within 15 s after their coordinator's pause of 18 s.

**How the cause showed.** The slow lookups and several scans ended within 0.3 s of two other lookups, which had been sent during the pause and named a release that was dropped during it.
A script that queued 30 such lookups delayed 26 of 331 others beyond 2 s, with a p99 of 7.9 s.

**Cause.** The workers answered `UNAVAILABLE` for the dropped release. `IdLocator` took that code for a failed connection, and marked each worker as suspect for all queries.
It repeated this twice a second for the 15 s of `query.unavailable_grace`, since only the execution after it checked whether the release still existed.

**Fix.** A worker's own reply never makes it suspect, and a lookup stops once its release is deleted. The other callers of `NodeHealth.reportFailure` report only broken or silent connections.

**Tests.** `IdLocatorTest.keepsAWorkerReachableThatRepliesWithAnError` and `stopsAskingForADeletedRelease`.
