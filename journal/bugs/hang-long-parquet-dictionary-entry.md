# One long Parquet string reduced every batch to one row

- **Found by:** an independent model-run test of uploads.
- **Symptom:** An upload of a million rows took 80 s if one dictionary entry had 2.2 MB. No release has this fault.
- **Cause:** The batch size assumed that every row refers to the longest entry.
- **Fix:** If that worst case exceeds 16 KB per row, `DictionaryEntries` scans the dictionary indexes, and `DictionaryUsage` finds the densest window of rows.
- **Cost:** Such files have their footer and index pages read twice. A split has one batch size, so several megabytes of long entries in adjacent rows still shrink all its batches.
- **Tests:** `ParquetBatchSizeTest`.
