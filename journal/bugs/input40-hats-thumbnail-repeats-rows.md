# INPUT40: a glob loaded the thumbnail of a HATS catalog

- **Found by.** An independent model-run test.
- **Symptom.** `dataset/**/*.parquet` gave 17,204 rows for 17,161. The directory of an index table got the advice to save it as CSV (INPUT42).
- **Cause.** Only names that start with `.` or `_` counted as metadata.
- **Fix.** Patterns and directories skip the files that HATS defines as metadata, if they are in a catalog. A thumbnail that is named beside partitions is an error. Skipping every file that is no partition was rejected, since it would drop a user's file silently.
- **Tests.** `FileSelectionTest.skipsTheMetadataOfAHatsCatalog` and `loadsAHatsIndexTable`.
