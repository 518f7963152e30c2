# FAIL56: a few long texts made a large window slow

- **Found by:** an independent model-run comparison with 0.4.0. It was a regression of the fix of [CRASH24](crash24-array-to-text-cast.md).
- **Symptom:** 50 adjacent texts of 400 kB made windows over 3 million short rows take 14 to 50 s, against 2 to 7 s.
  `MODE` of texts of 56 kB over 2,000 preceding rows did not finish 3,000 rows in 100 s.
- **Cause:** `LargePartition` derived one block size from its densest rows. `MODE` aggregated each frame from its rows, and so sorted it on disk.
- **Fix:** Each block ends at a row count or at a size in bytes, and an excerpt doubles in whichever it reaches first.
  `RankFrequencies` counts the ranks in a sliding frame, so a row of `MODE` costs logarithmic time.
- **Cost:** If a frame outgrows the memory and a call returns texts or arrays, `PartitionBlocks.divideBlocks` still reads all rows in blocks of the densest size,
  because the results of short rows may be the longest values. Those blocks are slices in memory, not frames of the file.
- **Tests:** `UnevenWindowTest` counts the spilled frames and bytes; without the fix it counted 7,573 frames against a limit of 164.

## RANGE frames

- **Found by:** an independent model-run test of the fix. A wide `RANGE` frame beside `LAG` of a text did not finish 2 million rows in 60 s, against 8.5 s in 0.4.0.
- **Cause:** `SpilledFrames` did a binary search for each divided block. Its probes exceeded `BlockCache.CAPACITY`, so each decoded a stored block.
- **Fix:** The search continues from the bound of the preceding block. It costs one cursor for each bound.
- **Test:** `UnevenWindowTest.readsARangeFrameBesideLongTextsAboutAsOftenAsARowsFrame`.
