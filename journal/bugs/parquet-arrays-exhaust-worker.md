# Lead: Parquet arrays exhausted a worker

**Found by** an independent model-run test of loads and file readers.

**Symptom.** Arrays of 1,485 elements in row groups of 2,000 rows exhausted a worker of 1 GB.

**Cause.** A batch's row count depended only on the number of columns, so up to 16,384 arrays were decoded and formatted as text at once.

**Fix.** Each element counts as a value, by the footer's counts. A batch of a row-oriented format ends at 4 million characters.

**Cost.** None known.

**Tests.** `TableFilesTest.boundsTheBatchesOfLongParquetLists` and `boundsTheBatchesOfLongTextValues`.
