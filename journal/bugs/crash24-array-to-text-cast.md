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
- **Cost:** A partition spills once its texts and arrays exceed a quarter of the memory limit, between 8 and 48 MiB. Each rewrite at least halves the rows of a block. Not measured. [FAIL56](fail56-one-block-size-for-a-window.md) replaced the rewrites.
- **Tests:** `LargeValueTest.staysWithinASmallHeap`; `evaluatesAWindowOverGrowingArrays` checks the answers.

## Several queries with rows near the limit

- **Found by** reading, and then reproduced: three `SELECT DISTINCT` of ten slices of a million numbers ended a worker of 1 GB.
- **Cause:** One row cannot be split or spilled, exists in about four copies, and was in no budget.
- **Fix:** `ArrayBatchSplitter` declares a row's bytes before they are computed. From 4 MiB, `WideRows` reserves them in the pool `wide_rows` until the task ends, and a partial passes the size to its readers.
  Waiting inside the task was rejected: it would hold scan threads and input buffers that the memory's holder needs. The task stops instead, and its successor waits before it starts.
- **Cost:** Such tasks queue, and a refused one repeats its unsealed work. Twelve of those queries take 6 to 7 s, against 1 s for one.
- **Tests:** `BlockedTaskTest.stopsATaskWhoseWideRowDoesNotFitAndRepeatsItAfterwards`, `LargeValueTest.declaresTheArraysOfARowBeforeItComputesThem`.

## Lookups that waited in `wide_rows`

- **Found by** an independent model-run test of the preceding fix. Four averages of 100 elements of an array of 1.2 MB took 21 s beside eight scans, against 0.15 s before.
- **Causes:** Each slice was declared with the size of its source. A scan could take the whole pool, so the lookup was demoted and queued behind the scans.
- **Fix:** `SliceBounds` limits a slice whose bounds are constants or differ by a constant. An array that is reduced to a number counts a quarter, since it exists once and not four times.
  Interactive tasks have an allowance of half the pool's maximum in addition. Headroom inside the pool would not do, because one scan may need all of it.
- **Cost:** The allowance can overcommit the shared memory by 12.5% of the heap. Lookups beyond it still become scans; with a heap of 1 GB, that is 32 MB of rows at once.
- **Tests:** `ArrayRowBytesTest`, `BlockedTaskTest.computesTheWideRowsOfLookupsWhileAScanHoldsThePool`.

## DISTINCT of short strings in one group

- **Found by** reading. Up to twelve such aggregates at once exhausted no heap of 1 GB, but twelve windows with `COUNT(DISTINCT)` of 400,000 strings of 250 bytes exhausted a coordinator's.
- **Causes:** Each window buffered up to 48 MiB of texts and cached blocks of a matching size, whatever other queries held. A spill's copies of a group of short strings were not reserved.
- **Fix:** Above 8 MiB, `SortingWindowOperator` reserves twice its buffered texts, and spills in small blocks if that is refused. `DistinctAccumulator` reserves the copies of its largest group.
- **Cost:** Both spill earlier. The twelve windows took 57 s on an overloaded machine.
- **Tests:** `UnevenWindowTest.spillsLongTextsWhileOtherQueriesHoldTheMemory`, `DistinctAccumulatorTest`.

## Open

See [sorted wide rows](crash24-sorted-wide-rows.md).
