# A resumed download without If-Range combined two executions of a job

This continues [the shared result identity](rerun-job-shares-result-identity.md).

- **Method.** Pause the workers, submit a scan of 200,000 rows, back up the metadata, let the job complete and download half of it. Then restore
  the backup, wait for the job again and fetch the rest. Three runs on 295433e3:

| second request | result |
| --- | --- |
| `Range` with `If-Range` | the whole new result, correct in 3 of 3 |
| `Range` alone, as from `curl -C -` | 206, and a wrong file in 3 of 3 |
| the second of two parts, as from a repeated `job result --output-directory` | 200,000 rows, of which 182,447 to 195,231 were distinct |

- **Cause.** Without ORDER BY, two executions order their rows differently. These requests did not say which execution they continue.
- **Fix.** A list of parts has a `result_id`. The command sends it as `RESULT_ID`, and discards the staged parts of another. A range that is open at its end
  and has neither `If-Range` nor `RESULT_ID` is refused if a recovery lies between the creation of the job's record and its last update. ZooKeeper's
  own times and epochs show that, so nothing new is stored.
- **Cost.** Two metadata reads for each such range. The refusal is conservative: it also hits a record that was only repaired after the recovery, and, in
  a store that has had a forced start, one that spans an election.
- **Limits.** The test for a restore compares the clock of the restoring machine with the leader's. Closed ranges are served, since Parquet readers need
  them. A program that keeps closed ranges or parts across a recovery has to send `RESULT_ID` or `If-Range`.
- **Tests.** `AsyncQueryTest.refusesToResumeAnUnidentifiedResultAfterARecovery`, `ClientCommandTest.keepsStagedPartsOnlyOfTheSameResult`.
