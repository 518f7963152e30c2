# One unreadable manifest or placement failed the whole replication report

- **Found by.** An independent model-run test of the operator's tools, by reading. A restore of a backup from before a `release drop` reproduces it.
- **Symptom.** `cluster health` printed nothing, and `cluster drain` did not begin. Both named only a file, and the coordinators' gauges kept old values.
- **Cause.** The report let the failure of one release escape.
- **Fix.** Such a release is reported as unreadable, with all units unavailable. A drain moves everything else, and then fails with the release's name,
  since the worker may hold its chunks. A job that pins the release fails after its 5 minutes of retries, which ends the drop.
- **Cost.** One new field of the report.
- **Test.** `ReplicaSafetyTest.namesReleaseWithoutManifestAndConfirmsNoDrainUntilItIsDropped`.
