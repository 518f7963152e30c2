# Default chunks exhausted a small worker, and two smaller faults of loads

**Found by** a failure of `LargePageLoadTest` while it wrote chunks, and by leads of independent model-run tests.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A load of narrow rows with default settings exhausted a worker of 256 MB. | Writing a chunk kept up to 128 bytes for each parent row, and the default size ignored the heap. | Nothing is kept for a table without children. The default size leaves the parents at most a quarter of a unit's heap on the smallest worker (`UnitMemory`). | `LargePageLoadTest`, which has its default chunk size again |
| A unit that hung on one worker after another was reported as "perhaps for lack of memory". | Every sequence of lost workers was taken for crashes. | The error quotes the last failure and points to the workers' logs. | `HungLoadTest` |
| A FITS file with many extensions loaded in quadratic time. | Each split read every header. In a gzipped file, each extension was also decompressed from the file's start to its end. | A split names the header of its extension, and reads its tables through one stream. A gzipped file is one split. | `FitsFormatTest.readsManyExtensionsInLinearTime` |

**Cost.** Narrow parent tables get smaller chunks on small workers: with 192 MB for each load thread, 9 MB for rows of 24 bytes. Two new message fields; a load that an earlier version started keeps its chunks.

Larger chunks [spill their parent rows](n13-n14-large-chunks-exhaust-heap.md).
