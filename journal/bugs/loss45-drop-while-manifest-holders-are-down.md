# LOSS45: a drop deletes shared files while all workers of a forgotten release are down

- **Found by:** an independent model-run test of restores.
- **Symptom:** After a restore of an older backup, all workers of a newer derived release are drained and stopped, and then its base is dropped. After a return to the newest metadata, with every directory intact, that release lacks the files that it shared.
- **Cause:** A drop searches only the live workers for forgotten manifests ([LOSS38](loss38-older-metadata-deleted-newer-files.md)). The drain has moved the base's files to workers without that manifest, which delete them.
- **State:** Open. A destroyed worker stays known, so waiting for every absent one would stop all deletions. A fix could record a worker's forgotten manifests before its replicas move; it was not attempted.
- **Workaround:** Until the restored metadata is known to be the right one, drop a release only while all workers run.
- **Test:** `SharedFileTest.keepsSharedFilesIfTheHolderOfANewerManifestIsDownAtTheDrop`, which is expected to fail.
