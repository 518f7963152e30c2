# WRONG40: a lookup by a frequent index key returned no rows

- **Found by:** an independent model-run test of secondary indexes with skewed keys.
- **Symptom:** `WHERE k = -2` on an indexed column returned 0 of 6,000 rows, with status 200. Joins on the index lost rows once they had located 100,000.
- **Cause:** An index entry is a row number or a marker. The marker for "all rows of the chunk" replaces a key's entries beyond 4,096 in a chunk, and those of a
  join beyond 100,000. `LookupRunner` cut a chunk's slices down to the listed row numbers, and so dropped what a marker stood for. Random data never reached either threshold.
- **Fix:** Slices are cut only if no entry is a marker, which `RowLocation.isMarker` defines. `RowPruner`, `ChunkRead`, `ReplicatedTable` and `LocatedRows`, the other readers of entries, were read and handle the markers.
- **Cost:** None for a key that lists its rows.
- **Tests:** `IdColumnsTest.findsAllRowsOfFrequentIndexKeys` crosses both thresholds on real processes.
