# FAIL72: LSDB failed on a HATS export with an array column

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `random_sample` and `aggregate_column_statistics` of LSDB 0.9.0 raised `TypeError`.
- **Cause:** The statistics of an array's column chunk had no `null_count`, and LSDB adds those of all chunks.
- **Fix:** A HATS export counts the levels without a value, as it does for nested fields. Results and releases keep their bytes.
- **Cost:** A few bytes for each such column chunk.
- **Tests:** `HatsExportTest.writesANullCountForEveryColumnChunk`.
