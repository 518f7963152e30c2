# A job waited for the drained holders of its checkpoint

- **Found by.** A lead from a model's reading of the code, confirmed by a run.
- **Symptom.** After the holders of a checkpoint were drained and stopped, the job's next owner waited 2 minutes for them. Its answer was right.
- **Cause.** A drained holder counted as one that may return. Earlier files of a checkpoint kept their holders for the life of the job.
- **Fix.** The next owner waits for no drained holder. Each checkpoint rewrites the partials whose file has a holder that is down or draining.
- **Limit.** A drain does not wait for that checkpoint, which only saves time. If all its holders and the owner are lost first, the job starts again.
- **Cost.** Those partials are written once more.
- **Test.** `JobResumptionTest.waitsForNoDrainedHolderOfItsCheckpoint`, `CheckpointChainTest`.
