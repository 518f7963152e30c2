# FAIL26: the files of a deleted job stay on a disk that hung or was absent (open)

- **Found by.** An independent model-run test of the fix of HANG12.
- **Symptom.** 37.6 MB of six tables remained on an extra disk that hung while they were dropped.
- **Cause.** A worker deletes a prefix only on its responsive disks and reports success, so the tombstone is removed.
- **State.** Open; it costs only disk space. If the worker reported a failure instead, each tombstone would count towards its user's share of the
  metadata store for seven days while any holder has a failed disk, and those of aborted jobs would ask all workers in each sweep.
- **Test.** `KnownIssuesTest.deletesTheFilesOfAJobFromADiskThatWasAbsentAtItsDeletion`, expected to fail.
