# A load reused units whose files were on a failed disk

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After one of a worker's disks failed during a load, every attempt failed with an I/O error, and so did the repeated command.
- **Cause:** `UnitRunner` compared sizes with a `stat()`, which the inode cache answers, as in [LOSS33](loss33-replicas-on-failed-disk.md). A read error also skipped the deletion of the damaged file.
- **Fix:** It uses the file store's definition of an intact file, which counts only working disks.
- **Cost:** None.
- **Test:** `UnitRunnerTest`.
