# LOSS33: replicas on a failed disk counted as verified

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a device began to fail every request, nothing was repaired and `cluster health` succeeded. Replacing the other failure domain lost half of the chunks.
- **Cause:** ext4 answers `stat()` from its inode cache, and `LocalFileStore` accepted a file of the right size on a disk whose probe had failed.
- **Fix:** Only files in `LocalFileStore.listReplicaDirectories` count, for releases and jobs: those on a healthy disk, or on a readable one if no disk is healthy.
  A direct read tells a read-only disk from a dead one; the watchdog makes it, and so does each report for `cluster health` or a drain.
  A read-only disk may have the last replica, so a repair copies from it before it asks the peers.
- **Cost:** One read of 4 KiB for each probe and report. A transient failure of a probe copies that disk's files to the worker's other disks.
- **Tests:** `FailedDiskTest`.
