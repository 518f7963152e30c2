# CRASH29: downloads of a wide numeric result exhausted a coordinator's heap

**Found by** an independent model-run test of the clients. Two CSV downloads of 20,000 rows of 900 `DOUBLE` columns both broke on a coordinator of 1 GB, and 40 also failed its background tasks. 0.4.0 has it too.

**Cause.** A batch was divided into segments only by its strings and arrays. A segment of nominally 512 KiB was therefore a batch of up to 29 MB, with 70 MB of text, for which 4 MiB were reserved.

**Fix.** `EncodingPlan` computes the size of a batch from the column types. CSV, TSV, TABLEDATA and FITS divide a wide batch, and reserve the batches that they read. In Arrow, Parquet and BINARY2 (its line breaks) the segments determine
the bytes, so these reserve a whole batch for each task, and start with one task. No file changes. `RangeWriter` verifies seek points within a segment too, so stored layouts stay valid.

**Regression of the fix.** An independent model-run test showed that the reservation of a wide VOTable could exceed the budget, so that one slow reader blocked all other users. As for long rows, it is now at most three quarters
of the budget. A heap of 1 GB therefore runs one such download at a time, which can use somewhat more than it has reserved.

**Cost.** A download of 1,000 `REAL` columns reserves 57 MiB in CSV, 94 MiB in Arrow and 156 MiB in BINARY2, so fewer run at once. Parquet from stored row groups is unchanged.

**Tests.** `ResultStreamerTest.reservesMemoryForTheBatchesOfAWideResult`, `leavesAQuarterOfTheMemoryBesideAWideResult` and `servesARangeFromTheLayoutOfOtherSegments`.
