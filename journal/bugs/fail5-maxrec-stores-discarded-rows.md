# FAIL5: a job stored the rows beyond MAXREC

- **Found by** an independent model-run test of clients.
- **Symptom.** A job with `MAXREC=10` stored 32 MB, and failed `max_stored_bytes`.
- **Cause.** Whole partial results were counted and stored.
- **Fix.** The partial that the limit cuts is packed with only its remaining rows, and the quota counts their share.
- **Cost.** Those rows pass through the coordinator.
- **Test.** `JobRequestTest.storesOnlyTheRowsWithinMaxrec`.
