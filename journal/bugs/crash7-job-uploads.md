# CRASH7: uploads of jobs exhausted the heap

- **Found by** an independent model-run test of overload.
- **Symptom.** Three concurrent jobs with uploads of 136 MB failed with "out of memory" on a coordinator of 1 GB, and so did lookups.
- **Cause.** Storing an upload made two unbudgeted copies of it, and loading it held three at once under a reservation that was cut to the budget's size.
- **Fix.** Uploads are encoded, sent and decoded one batch at a time, in the same file format. A reservation is never cut: a job that exceeds its queue runs alone in it.
- **Cost.** An upload is encoded once for its checksum and once for each replica.
- **Test.** `JobRequestTest.storesAndLoadsLargeUploadsWithoutCopies`.
