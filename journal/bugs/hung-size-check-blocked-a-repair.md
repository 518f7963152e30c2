# A size check on a hung disk blocked the repair of its file

- **Found by:** `HungExtraDiskTest`, which failed in four of five runs.
- **Symptom:** After one of two disks hung, one replica was never restored, and `cluster health` kept failing.
- **Cause:** `ReplicaFile.checkSize` held the file's lock during its disk call. A copy of the new reconciler that ended before the handover reported to the old one, and waited for that lock.
- **Fix:** The disk call holds no lock. Its result counts only if the file's state is unchanged; otherwise it is repeated.
- **Test:** `HungExtraDiskTest`, unchanged. Without the fix it fails only if a copy ends before the handover.
