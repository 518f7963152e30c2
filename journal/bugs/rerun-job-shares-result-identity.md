# Two executions of one job shared an ETag and cache entries

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** A restore or forced start lost a job's completion, and the job ran again. A download that resumed with `If-Range` mixed the two results.
  A coordinator that had not restarted answered `myjobs` from the lost result, and cut downloads to its length.
- **Cause.** The ETag, the cached layouts and the cached small tables were identified by the job's ID alone.
- **Fix.** They include the job's end time, which the list of a user's personal tables now also stores.
- **Cost.** One optional field. Stored layouts are measured once more. Each query on a small personal table of an earlier version pins it, which takes metadata writes.
  A range request without `If-Range`, as from `curl -C -`, does not say which result it continues, so the server cannot protect it.
- **Unexplained.** After the fix, the reproduction with a restore passed twice and failed once. That failure was not examined.
- **Tests.** `AsyncQueryTest.restartsADownloadIfItsJobHasRunAgain`, `ResultTablesTest.distinguishesTwoExecutionsOfOneJob`.
