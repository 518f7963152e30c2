# CRASH30: a table of long texts exhausts a small worker's heap

- **Found by:** a review of the loader, and then loads of 500 to 640 MB in two chunks on a worker of 1 GB with two cores.
- **Symptom:** With texts of 100 kB, an attempt of the load ran out of heap, and the retry succeeded. A job with `SELECT *` exhausted the heap with texts of 100 kB, of 2 MB, and with 200 columns of 500 bytes, and failed in three of four runs. No node exited.
  Jobs and Parquet downloads of arrays of 20,000 doubles and of 4,000 numeric columns succeeded.
- **Cause:** By reading, only arrays limit the bytes of a page and of a scan's batch, and texts may fill three times the writer's nominal buffer, outside the unit's budget. The failing allocations were not recorded.
- **State:** Open. A smaller buffer alone would end the row groups of ordinary tables with text earlier, and would not help scans. A fix must count text wherever `Batches.limitRowCount` and `ColumnReader.limitRowCount` count arrays, which changes the pages of stored files, and must keep the bytes of results.
- **Test:** `LongTextBufferTest`, which is expected to fail, shows the writer's part.
