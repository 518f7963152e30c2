# LOSS39: the documented cleanup after a restore selected every release

- **Found by:** an independent model-run test that scripted the manual's steps.
- **Symptom:** The script removed all release directories from all workers.
- **Cause:** The manual had the operator delete each directory whose manifest is not in `release list --json`, and misspelled the key. With the right key, an empty list or the wrong backup would do the same.
- **Fix:** The manual has no such rule. The space is freed by draining a worker and emptying it, and a drain returns only when every known file is safe elsewhere.
- **Cost:** Freeing the space copies each worker's replicas once.
- **Test:** `ReplicaSafetyTest.freesUnknownFilesAfterARestoreByDrainingAndEmptyingEachWorker` follows the new procedure.
