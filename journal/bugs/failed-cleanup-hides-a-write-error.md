# A disk that failed during a write failed the job

- **Found by:** the fault test, seed 813 with `--append`, during `FAILED_DISK`. One `CREATE TABLE` failed with "RPC failed: UNKNOWN: Application error processing RPC".
- **Cause:** After a failed write, `FileService` deleted the temporary file before it replied. On a failed disk the deletion threw too, so gRPC closed the call without an error code.
  The sender takes that for an internal error, which it does not retry on another worker. The disk has to fail between a file's creation and a write, so earlier runs missed it.
- **Fix:** The reply has the write's error, whatever the cleanup does.
- **Test:** `FileServiceTest.reportsTheErrorOfAWriteWhoseCleanupFailsToo`.
