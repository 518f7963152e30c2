# FAIL71: the manifest of a forgotten release kept dropped files for good

- **Found by:** an independent model-run test of restores.
- **Symptom:** After a restore, a version is dropped before the workers are emptied in turn. The files that a forgotten derived release shared with its base then stayed, also after that base was dropped. Nothing was lost.
- **Cause:** The drop records the forgotten manifest ([LOSS38](loss38-older-metadata-deleted-newer-files.md)), emptied workers fetched and stored a copy, and nothing deleted the entry. If no node had a copy, no dropped file of that lineage was deleted.
- **Fix:** No node stores a copy. Every 5 s, a coordinator deletes an entry if each worker that has ever registered either lists no file in the release's directory and has no failed disk, or is drained and down. The collectors then forget the files that they kept for it.

## Why the deletion is safe

1. Under the older metadata, nothing creates or deletes a file in a directory without a record or a tombstone. So the listings need not be simultaneous, and only the operator or a disk's failure makes them empty.
2. The entry was made from the manifest on a registered worker, which is therefore a known worker. The entry stays while that worker has the manifest or any other file of the release, does not answer, has a failed disk, or is down without a drain. So does it for every other known worker.
   An absent worker that only the newer metadata knows cannot cause the deletion: each worker that took part in the staging has the manifest, even without a data file of that release.
3. So each known worker with files of the release has been emptied, or drained and stopped. That is the manual's procedure for discarding the release, and a drop in that state records no entry either.
4. The entry never protected the workers that took part in the staging. One that returns with its directory keeps the shared files because of its own manifest.

**Rejected:** Deleting the entry when no worker has a data file of the release. A small append's files may all be on absent workers that the older metadata does not know, and a release need not have any.

- **Cost:** Each coordinator reads one metadata path every 5 s, and lists a directory on the workers while an entry exists. While all workers with the manifest are down, the others delete no dropped file of that lineage.
- **Tests:** `SharedFileTest.deletesADroppedBaseOnceTheReleaseOfNewerMetadataHasNoFiles`, whose setup had left the original manifests and now deletes the release's whole directory as an emptied worker does, and `keepsSharedFilesWhileAnyWorkerMayHaveAFileOfTheReleaseOfNewerMetadata`.
