# A repeated request confirmed a job whose upload was lost

- **Found by:** a model's reading of `JobSubmitter`.
- **Cause:** If an upload's holders were drained during a submission, the check after the commit refused the request. A repeat with the same `Idempotency-Key` found the committed job, and confirmed it unchecked.
- **Fix:** A repeat confirms a job that has not ended only if each of its request's files has an intact replica on a worker that is not draining.
- **Cost:** Such a repeat reads one replica of each file, and gets 503 while it reaches none.
- **Test:** `UnregisteredCoordinatorTest`.
