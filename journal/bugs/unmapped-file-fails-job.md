# A job failed when a damaged file was unmapped during its scan

- **Found by.** The project's fault test, seed 9602, once.
- **Symptom.** After flipped bits on one worker, a job ended with `internal error: Already closed`, although other replicas were intact.
- **Cause.** A checksum failure evicted a file 11 ms before another slice's read failed. Mappings have reference counts, so why the closure affected that read is not established. The JDK's exception counted as an internal error, which is not retried.
- **Fix.** It counts as `UNAVAILABLE`, so the work is repeated.
- **Cost.** None.
- **Test.** `ClosedMappingTest` covers the classification, not the race. No run of the seed has finished since the change.
