# A request was confirmed while the emptied holders of its upload were down

- **Found by.** An independent model-run test of the core.
- **Symptom.** While a coordinator was paused, both holders of an upload were drained, stopped, emptied and undrained. It then confirmed the job, which stayed queued.
- **Cause.** The check for restarted holders accepted a worker without a registration.
- **Fix.** Such a worker does not count as a holder. One registered holder that has neither restarted nor begun to drain is enough.
- **Limit.** A killed worker can stay registered for `metadata.session_timeout`, and counts if it is undrained within that time.
- **Cost.** A request gets 503 if all holders of one of its files leave the membership during it.
- **Test.** `UnregisteredCoordinatorTest`.
