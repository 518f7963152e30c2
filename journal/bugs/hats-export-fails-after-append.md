# A HATS export failed after an append

**Found by** a model-run test that appended to a release eight times, exported it and loaded the export.
`release export --format hats` ended with `internal error: java.lang.ArrayIndexOutOfBoundsException`. The export of the base, and the Parquet export, were right.

**Cause.** The export plan numbers each further file of a chunk by adding the chunk count. The converter took that number for a chunk of its own.
It thus separated appended parents and children from the older rows, and looked up a cell that does not exist.

**Fix.** The converter groups the files by that number modulo the chunk count.

**Tests.** `HatsExportTest.nestsTheRowsOfAllAppendedFilesOfAChunk`.
