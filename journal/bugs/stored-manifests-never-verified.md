# Stored manifests and placements were never verified

- **Found by.** An independent model-run reading of the code.
- **Symptom.** `release verify` reported a release as intact although a stored manifest was damaged. Damage could accumulate on
  all nodes until they restarted.
- **Cause.** A node read its copy only once, and then used its cache.
- **Fix.** `release verify` and each pass of the scrub checksum the worker's copies, and rewrite them from its cache or from
  another node.
- **Cost.** Two more files in each pass.
- **Test.** `ReplicaRepairTest.verifiesAndScrubsStoredManifests`.

## Former placements

- **Found by.** An independent model-run test that damaged all 130 files of a worker, of which the scrub restored 128.
- **Cause.** A placement that only a metadata backup refers to had no known checksum, so damage could accumulate until a restore needed the file.
- **Fix.** A placement's name has its size and checksum. The scrub checks all those in the directories of a release and its lineage, and fetches damaged ones from any node.
  Former placements from before 0.5.0 have no such name, and are still checked only when a restored catalog reads them.
- **Cost.** Each pass reads these files. A worker that joined later has no copy of them, as before.
- **Test.** `ReplicaRepairTest.scrubsAFormerPlacement`.
