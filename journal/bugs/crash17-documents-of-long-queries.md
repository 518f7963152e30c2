# CRASH17: polling a job with a long query ended a coordinator

**Found by** an independent model-run test of the clients. It is a remainder of CRASH7.

**How it showed.** 250 simultaneous requests for the document of a job with 100,000 IDs ended a coordinator of 1 GB.

**Cause.** Each request read the whole stored query, and copied it several times, outside every budget. So did `/parameters` and a start of the job.

**Fix.** `DocumentStreamer` reserves the copies first, and disconnects a stalled client whose memory another needs. A start checks the abbreviated parameters.

**Cost.** Such requests queue.

**Test.** `RequestMemoryTest.queuesTheDocumentsOfAJobWithALongQuery`.

An independent model-run test of this fix ended a coordinator with 300 simultaneous starts or updates of such pending jobs. They now reserve too (`queuesChangesOfAPendingJobWithALongQuery`).
A further test showed that a multipart update then took the two budgets in the opposite order, and deadlocked. It now decodes its query first (`holdsNoStoredRequestWhileAMultipartUpdateWaitsForItsText`).
