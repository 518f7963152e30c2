# FAIL4 and CRASH7: every status read the whole request

- **Found by** an independent model-run test of the job store, and one of overload.
- **Symptom.** One job whose request file was unreachable failed its user's job list, its own download and deletion and, under a quota, every submission. A list of 320 jobs with long ID lists exhausted the heap.
- **Cause.** A job's status included its parameters, which were read from the request's file.
- **Fix.** The record holds a summary with the first 1,000 characters of the query. Only the job's own document and parameters read the file. Lists abbreviate each record as they read it. A record of an earlier version is summarized from its file, and listed without parameters while that is unreachable.
- **Cost.** About 1 kB more in the record of a job with a request above 16 kB. `/api/jobs` abbreviates long queries.
- **Test.** `JobRequestTest.servesAJobWhoseRequestFileIsLost`.
