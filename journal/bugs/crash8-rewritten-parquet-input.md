# CRASH8: saving over a Parquet file that was being loaded ended workers

**Found by** an independent model-run test of loads and file readers.

**Symptom.** Two of three workers aborted with SIGBUS in a native decompressor.

**Cause.** `ScheduledInputFile` passed slices of a mapping of the user's file to it, and truncation removed their pages.

**Fix.** Ranges are copied to the heap. To bound that memory, Hardwood's ranges are 500 kB instead of 128 MB, and page indexes are removed
from its metadata, because with one it keeps all ranges of a row group. `InputSplits` checks the file's size and time after every read, also
after a failed one and for replicated tables, so the error names the change. `ParentChunks` keeps its mapping: the file is the unit's own, only
Java code reads it, and `SkyshardException.classify` turns a fault into CORRUPT_DATA.

**Cost.** Two more copies of the compressed bytes, and about 1 MB more heap for each column that is being read. One load each of 4 million rows and 15 columns, on a busy
machine, took 19 s, and 22 s with the mapping.

**Test.** `InputSplitsTest`.
