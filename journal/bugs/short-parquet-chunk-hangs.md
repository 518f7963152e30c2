# A Parquet column chunk that is longer than its footer declares hung its reader

**Found by** an independent model-run test with the files of apache/parquet-testing (`nation.dict-malformed.parquet`).

**Symptom.** The upload or load never ended, and its threads kept running after the time limit. Two such uploads blocked all later ones. One flipped bit in a footer had the same effect.

**Cause.** Hardwood 1.0.1 assembles a page from ranges of its chunk, and beyond the chunk's end reads empty ranges for ever.

**Fix.** `HardwoodPatches` makes it call `ChunkBounds` before each read, so the file is an error that names the cause.

**Cost.** Files of the early parquet-mr, which omitted the dictionary page's header from the size, must be rewritten. They never loaded.

**Test.** `HardwoodPatchesTest.refusesAPageThatExceedsItsColumnChunk`.
