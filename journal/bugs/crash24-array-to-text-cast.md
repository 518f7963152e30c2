# CRASH24: casting a repeated array to text exhausted the heap

- **Found by:** an independent model-run test of arrays.
- **Symptom:** `CAST(a AS VARCHAR)` after a join that repeated an array of 4,000 numbers caused heap errors.
- **Cause:** The cast formatted each row, without the limit on the strings of one batch.
- **Fix:** `DistinctRowKernel` applies every function from long texts or arrays to texts or arrays once to each distinct row. Concatenation, slices,
  comparisons, other casts of arrays and `REGION` had the same fault. `ArrayTextKernel` writes to a `TextBuilder`, which has the limit.
- **Tests:** `LargeValueTest`.

## Results that differ by row

- **Found by:** a second model-run test, which exhausted workers of 1 GB with eight queries of four `ARRAY_SLICE` calls on a joined array.
- **Cause:** A batch holds a repeated array once, so its size did not bound results that differ by row. Each could take an eighth of the heap.
- **Fix:** `ArrayBatchSplitter` divides a batch so that the functions that copy arrays read about 1 MiB for each part. A filter, projection or join condition with
  such a function gets those parts. The text of a batch of arrays therefore no longer meets the limit on strings.
- **Cost:** Scans no longer share such a filter or projection, and a join above it builds a hash table. Not measured.
- **Tests:** `LargeValueTest.staysWithinASmallHeap` fails without the fix, and no longer accepts a refusal for an array. `splitsABatchWhoseComputedArraysAreLarge` checks the answers.

## Many functions of one long array

- **Found by** reading the previous fix. A hundred slices of one array of 400,000 elements, each inside a `CASE`, exhausted a heap of 160 MB.
- **Cause:** One row is never divided, and each node of the expression graph kept its result.
- **Fix:** `LongArrayResults` keeps at most 16 MiB of long arrays in a graph, and a discarded result is computed again. The output columns cannot be discarded,
  so the arrays that one row selects have the limit that one column already had, an eighth of the heap.
- **Cost:** A shared subexpression can be computed repeatedly, and a row above that limit is refused. Such rows are in no budget, so several queries near the limit can still exhaust a heap together.
- **Tests:** `LargeValueTest.staysWithinASmallHeap`; `computesManyFunctionsOfALongArray` checks the answers.

## DISTINCT of long values

- **Found by** an independent model-run test of the splitter. `COUNT(DISTINCT)` of 268 MB of slices, which 0.4.0 had refused, exhausted a worker's heap.
- **Cause:** A spilled group was read back in batches of 8,192 values of any length, and a spill's copies of its state were not reserved.
- **Fix:** Those batches end at 1 MiB, and `DistinctAccumulator` reserves the copies of values from 256 bytes.
- **Cost:** Such values spill earlier. Not measured.
- **Test:** `LargeValueTest.staysWithinASmallHeap`.

## Long values in windows and spill files

- **Found by** 48 queries that pass about 160 MB of different arrays or texts to each operator that retains rows, with a heap of 160 MB.
  Windows and `INTERSECT` exhausted it. Sorts, other joins and grouped aggregates did not.
- **Causes:** A window bounded its buffer by bytes only for arrays, and fixed the rows of a spilled block before it saw later, longer values.
  Its ranked aggregates gathered a fixed number of values. Each open spill file retained its last frame in the JDK's channel stream, and a join has 64 for each input.
- **Fix:** A window spills by the buffered bytes of texts and arrays. `LargePartition` rewrites its blocks with fewer rows when one is too large, and `SpilledRanks` follows that size. `SpillFile` writes to the channel.
- **Cost:** A partition spills once its texts and arrays exceed a quarter of the memory limit, between 8 and 48 MiB. Each rewrite at least halves the rows of a block. Not measured.
  A moving `MODE` over 2,000 such texts sorts each frame on disk, and did not finish within 100 s.
- **Tests:** `LargeValueTest.staysWithinASmallHeap`; `evaluatesAWindowOverGrowingArrays` checks the answers.
