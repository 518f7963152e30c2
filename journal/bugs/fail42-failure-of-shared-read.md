# FAIL42: a lost file failed scans that did not read it

- **Found by:** an independent model-run test with derived releases.
- **Symptom:** Scans of an intact version failed with 503 while they shared a pass with scans of a version that had lost a file.
- **Cause:** `ConvoyScheduler` reported any failure of a chunk read to every attached scan as its own.
- **Fix:** After a shared read fails, each task reads the chunk again in a convoy of its own. Only the failure of an unshared read is reported.
- **Cost:** A damaged chunk is read once more for each attached scan.
- **Tests:** `SharedReadFailureTest`.
