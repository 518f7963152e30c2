# N13, N14: a large chunk exhausted a small worker's heap

- **Found by:** reading the loader, and a measurement of [the writer's heap](../ten-year-limits.md).
- **Symptom:** With `--grid-order 0`, 6 million parents in one chunk ended a worker of 256 MB (N14). A file's page metadata took 1.4 MB for each million rows of 50 columns (N13).
- **Cause:** The parents' IDs, positions and child offsets, and the entries and indexes of all pages, were Java collections outside every budget.
- **Options:** Splitting such a chunk would override the option, and is impossible where the overlap margin or a stored parent table fixes the chunks. A merge join by ID would sort the parents and the children once more in every load.
- **Fix:** They are in `SpillableArray`s. A `SpillAllocator` counts each allocation against a limit before it is made, and beyond that maps a temporary file. It fills the file first, so that a full disk is an ordinary error.
  The limit is three quarters of a unit's sort memory for parents, and 16 MB for the metadata of a file. Appends and value-added catalogs read a stored chunk's IDs and offsets in batches. The bytes of files are unchanged.
- **Cost:** Temporary disk of up to about 130 bytes for each parent. Lookups in a spilled ID table are random accesses to the page cache, and are slow if that is too small. The mapped files got [checksums](mapped-temporary-files-have-no-checksums.md) later.
  A column chunk's Thrift metadata is serialized once and parsed up to four times.
A default load of 6 million parents of three columns took 15.7, 16.1 and 17.6 s, against 13.2, 13.9 and 15.3 s, alternately on a busy machine.
- **Measured:** A worker of 256 MB loaded 15 million parents with text IDs and 5 million children as one chunk in 133 s, and an append to it in 37 s.
- **Still in the heap:** about 150 bytes for each row group, and 4 for each page of one column. During an append, a stored chunk's unknown parent IDs, and 8 bytes for each run of new child rows.
- **Tests:** `LargePageLoadTest.loadsAChunkOfARequestedSizeOnASmallWorker`, `PageMetadataMemoryTest`, `IdTableTest`.

## Second fix
- **Found by:** an independent model-run test of the first fix, which was incomplete.
- **Symptom:** 3 million parents with VARCHAR IDs in one chunk failed to load on a worker of 300 MB, whose heap is 150 MB. The sizes above are those of the heap.
- **Cause:** The parents kept 34 MB beside a row group whose buffers do not shrink with the heap. The allocation that failed was the growth of that row group's dictionary.
- **Fix:** Below the 192 MB for which a unit is sized, `UnitMemory.getParentBytes` subtracts the difference from the parents' share, down to a sixteenth of the sort memory. The bytes of files are unchanged.
- **Cost:** On such heaps, parents spill earlier. The effect on speed was not measured.
- **Limit:** The row group is still outside every budget, so much longer strings or a still smaller heap may fail a load. That was not measured.
- **Test:** `LargePageLoadTest.loadsAChunkWithVarcharIdsBelowTheMinimumUnitHeap`.
