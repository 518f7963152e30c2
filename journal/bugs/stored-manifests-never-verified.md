# Stored manifests and placements were never verified

- **Found by.** An independent model-run reading of the code.
- **Symptom.** `release verify` reported a release as intact although a stored manifest was damaged. Damage could accumulate on
  all nodes until they restarted.
- **Cause.** A node read its copy only once, and then used its cache.
- **Fix.** `release verify` and each pass of the scrub checksum the worker's copies, and rewrite them from its cache or from
  another node.
- **Cost.** Two more files in each pass.
- **Test.** `ReplicaRepairTest.verifiesAndScrubsStoredManifests`.
