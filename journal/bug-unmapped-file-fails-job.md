# A job failed when a damaged file was unmapped during its scan

- **Found by.** The project's fault test, seed 9602, once.
- **Symptom.** After flipped bits on one worker, a job ended with `internal error: Already closed`, although other replicas were intact.
- **Cause.** By the log and the code, a checksum failure evicted and unmapped a file while another slice was reading it. The JDK's exception counted as an internal error, which is not retried.
- **Fix.** It counts as `UNAVAILABLE`, so the work is repeated.
- **Cost.** None.
- **Test.** `ClosedMappingTest` covers the classification, not the race.
