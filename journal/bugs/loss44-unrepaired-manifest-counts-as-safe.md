# LOSS44: a damaged manifest counted as safe after its repair had failed

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A worker's manifest failed its checksum while its disk was read-only. Once the disk was writable, `cluster health` succeeded, and the loss of the other failure domain lost the release.
- **Cause:** A failed rewrite of a manifest or placement was only reported. The periodic check compared sizes, and the next scrub could be hours away.
- **Fix:** `CatalogFiles` remembers the copies that it could not write. The worker's replicas are incomplete until the periodic check has rewritten them. A restart reads both files anyway.
- **Test:** `FailedDiskTest.repairsADamagedManifestOnceItsDiskIsWritableAgain`.
