# LOSS45: a drop deleted shared files while all workers of a forgotten release were down

- **Found by:** an independent model-run test of restores.
- **Symptom:** After a restore of an older backup, all workers of a newer derived release are drained and stopped, and then its base is dropped. After a return to the newest metadata, with every directory intact, that release lacks the files that it shared.
- **Cause:** A drop searches only the live workers for forgotten manifests ([LOSS38](loss38-older-metadata-deleted-newer-files.md)). The drain has moved the base's files to workers without that manifest, which delete them.
- **Fix:** A worker keeps the moved replicas that one of its own forgotten manifests lists. It is where the newer metadata expects them, and emptying it frees them.
- **Rejected:** A destroyed worker stays known, so waiting for every absent one would stop all deletions. Recording forgotten manifests at each restore would make [FAIL71](fail71-forgotten-manifest-keeps-dropped-files.md) unavoidable.
- **Cost:** After a restore, rebalancing frees less space. A pass that deletes replicas reads the catalog first, and waits while a forgotten manifest is unreadable.
- **Test:** `SharedFileTest.keepsSharedFilesOnADrainedHolderOfANewerManifest`. It replaces an expected failure that required the successor to keep its copies.
