# Health succeeded although a manifest was in one failure domain

- **Found by.** An independent model-run test of the fixes of health.
- **Symptom.** A running worker lost a release's files and restored only the chunks. Health succeeded, and destroying the other domain made the release unreadable.
- **Cause.** Only the scrub and checksum verification looked at the copies of the manifest and placement.
- **Fix.** The workers' size check, which runs every 30 s and for each health report, restores them. If it cannot, health fails, and a drain does not count that worker's copy.
- **Cost.** Two more size checks for each release.
- **Test.** `ReplicaRepairTest.reportRestoresMissingManifestAndPlacement`.
