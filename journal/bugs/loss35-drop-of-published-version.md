# LOSS35: `release drop --keep` dropped a version that had become current

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A rollback with `release publish`, while the command waited for an older version's job, was followed by the drop of the published version.
- **Cause:** The command selected names once, and dropped each without a condition.
- **Fix:** Each drop has a `DropCondition` with the manifest hash and "unless current", which the catalog update checks. The command names a version that was refused, and continues.
- **Cost:** None. A coordinator of version 0.4.0 ignores the condition.
- **Tests:** `SharedFileTest.dropsOnlyTheVersionThatTheConditionDescribes`, `DerivedReleaseTest.sharesFilesWhileAWorkerIsDownAndRetiresOldVersions`.
