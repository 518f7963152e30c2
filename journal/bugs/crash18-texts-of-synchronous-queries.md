# CRASH18: simultaneous synchronous queries with long ID lists ended a coordinator

**Found by** an independent model-run test of the clients.

**How it showed.** 150 queries with 100,000 IDs each, or 1,000 with 12,000 in their URL, ended a coordinator of 1 GB within seconds.

**Cause.** A form's reservation ended once it was parsed, and a URL had none. The text then waited for planning in a queue without a bound.

**Fix.** `QueryTextBudget` holds a reservation until the query ends. A body is read only when it fits. A long URL is in memory before the server sees it, so the excess gets 503, as in any overload.
An independent model-run test of this fix ended a coordinator with 120 such submissions of jobs and with 2,500 small multipart bodies. Both now reserve in the same way.
It also showed that two users' queued scans could hold a whole queue. Each user now leaves a quarter of what the others leave (`AdmissionQueueTest.keepsHeadroomForANewcomerBesideSeveralUsers`).

**Cost.** On a node of 1 GB, one user has at most 30 queries of 2 MB in progress, and 120 with a URL of 250 kB. The next body waits even if it is a lookup.

**Tests.** `RequestMemoryTest.readsNoMoreFormsThanRunningQueriesMayHold`, `readsNoMoreSubmissionsThanFitWhileTheStoreIsSlow` and `refusesLongUrlsBeyondAQuarterOfTheHeap`.
