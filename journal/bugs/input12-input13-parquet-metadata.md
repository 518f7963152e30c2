# INPUT12 and INPUT13: what pandas and Arrow store only in metadata was lost

**Found by** an independent model-run test of the file readers.

| ID | symptom | cause | fix |
| --- | --- | --- | --- |
| INPUT12 | After `set_index("object_id")`, evenly spaced IDs were missing from the table, so a subquery bound the outer column. | pandas stores such an index as a range in the metadata. | `PandasRangeIndex` makes a named range the last column, as a stored index is, if its length is the row count. |
| INPUT13 | Durations of 30 s loaded as 30 from one file and as 30000000000 from another. | The resolution is only in `ARROW:schema`, and pandas 3 infers it from the values. | `ArrowDurations` makes it the column's unit, so files that disagree are refused. |
| | A TIME beyond one day, which is fastparquet's duration, wrapped around. An INTERVAL loaded as 12 raw bytes. | Neither was expected. | Both are ISO 8601 durations. |

A second such test found that the first fix refused a partitioned dataset, in which the range fits only some files. The column is now omitted unless every file has it (`ManifestTest.omitsARangeIndexThatSomeFilesLack`).

**Cost.** A file that pyarrow has sorted keeps its range, so its rows get the index values that pandas would give them. Such a table has one more column than before. Files with different resolutions must be converted, in pandas with `astype("timedelta64[ms]")`.

**Tests.** `TableFilesTest.readsANamedRangeIndexOfPandas`, `readsTheResolutionOfArrowDurationsAsTheirUnit` and `readsIntervalsAndTimesBeyondOneDayAsIsoDurations`.
