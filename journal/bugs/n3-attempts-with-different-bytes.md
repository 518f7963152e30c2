# N3: an earlier attempt's file could count as a verified replica

- **Found by:** a model's reading of the code. It was shown in a test, not on separate processes.
- **Symptom:** A file with the name and size of the manifest's, but other bytes, counted until a read or the scrub found it.
- **Cause:** All attempts use the same names. A worker that missed the staging checked only sizes, and a paused worker could replace a verified file.
- **Fix:** While a load's marker exists, each of its files that this process has not staged is checksummed before it counts. Any replacement of a listed file makes it suspect, and removes it from `StagedFiles`.
- **Cost:** A worker that missed a staging, or restarted directly after it, reads its files of that load once.
- **Tests:** `SharedFileTest.replacesFilesOfAnEarlierAttemptThatMissedTheStagingOrArriveAfterIt`.
