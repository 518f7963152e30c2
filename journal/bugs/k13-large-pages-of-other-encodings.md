# K13: large Parquet pages of other codecs and encodings exhausted a small worker

**Found by** the project's own records, as the remainder of [INPUT6](input6-known-reader-bugs.md).

**Symptom.** A page of about 100 MB with Brotli, Hadoop's LZ4 frames, version 2, or a delta or byte-stream-split encoding failed a load on a worker of 256 MB.

**Cause.** `RepagedInputFile` could not rewrite these pages, so the library decoded them whole.

**Fix.** `MappedPages` decompresses every codec that the library reads, and both page versions. `PlainTranscoder` and `DeltaReader` convert the other encodings to PLAIN, one value at a time.
A dictionary, or a page of a column chunk whose copy would exceed 2 GB, still needs the heap. Above half of it, the load fails at once and names the file and column.

**Cost.** Such columns are written once more, uncompressed. A dictionary somewhat below half of the heap can still exhaust it.

**Tests.** `LargeParquetPagesTest` and `LargePageLoadTest`.
