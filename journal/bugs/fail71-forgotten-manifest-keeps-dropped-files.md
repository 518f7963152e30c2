# FAIL71: the manifest of a forgotten release keeps dropped files for good

- **Found by:** an independent model-run test of restores.
- **Symptom:** After a restore, a version is dropped before the workers are emptied in turn. The files that a forgotten derived release shared with its base then stay, also after that base is dropped. Nothing is lost.
- **Cause:** The drop records the forgotten manifest ([LOSS38](loss38-older-metadata-deleted-newer-files.md)), emptied workers fetch a copy, and nothing deletes the entry. By reading, if no node has a copy, no dropped file of that lineage is deleted.
- **State:** Open. A fix must prove that no worker, including those that are down, has a file of that release, and then delete the entry and its copies. A wrong proof would delete the files of newer metadata.
- **Test:** `SharedFileTest.deletesADroppedBaseOnceTheReleaseOfNewerMetadataHasNoFiles`, which is expected to fail.

## A reverted fix

- **Attempt:** No node stored a copy of the manifest, and a coordinator deleted the entry once every known worker either listed no file of the release, or was drained and down.
- **Regression:** An independent model-run test of that change lost all chunks of the forgotten release. Its workers were drained, which moved the base's files to workers without its manifest.
  The base was dropped, and the drained workers were stopped with their directories intact. The entry was deleted, and then the only replicas of the shared files, before the newest metadata was restored.
- **Rejected:** Keeping the entry while any known worker is down. A destroyed worker stays known, so the entry would outlive the last copy of the manifest, and no dropped file of that lineage would ever be deleted.
- **Test:** `SharedFileTest.keepsSharedFilesWhileTheHolderOfANewerManifestIsDrainedAndStopped` fails with the attempt.
