# A request was confirmed while the emptied holders of its upload were down

- **Found by.** An independent model-run test of the core.
- **Symptom.** While a coordinator was paused, both holders of an upload were drained, stopped, emptied and undrained. It then confirmed the job, which stayed queued.
- **Cause.** The check for restarted holders accepted a worker without a registration.
- **Fix.** Such a worker does not count as a holder. One registered holder that has neither restarted nor begun to drain is enough.
- **N2.** A killed worker can stay registered for `metadata.session_timeout`, and counted if it was undrained within that time. The catalog now counts each worker's undrains,
  and a holder whose count has changed during the request does not count. Asking the holder instead would fail on a coordinator that is cut off from the workers.
  This costs one read of the catalog for a request with files. The command of 0.4.0 does not raise the count.
- **Cost.** A request gets 503 if all holders of one of its files leave the membership during it.
- **Test.** `UnregisteredCoordinatorTest`.
