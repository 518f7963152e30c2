# CRASH24: a sort of a few very large rows exhausted the heap

- **Found by:** a model-run test of [an earlier fix](crash24-array-to-text-cast.md).
- **Symptom:** On a worker of 1 GB, `ORDER BY ... LIMIT 4` over five rows with 80 MB of arrays each failed with a heap error.
- **Cause:** A merge held a frame and a decoded row for each run, and further copies for its output, but reserved 512 KiB for each run. All threads of a task emitted their rows at once.
- **Fix:** `DetachedArrays` writes the arrays of a row beyond its first 8 MiB to a file, one frame each, and the sort moves only a reference. The width of a merge follows its largest frame.
  `SortOperator` emits such rows within the memory for wide rows, so its threads take turns. The query then succeeded five times of five, in 2 to 3 s.
  The file alone was not enough: without the turns, the worker still exhausted its heap, and exited in most runs.
- **Cost:** A sort with array columns has one more column of 8 bytes. A top-N writes every such row that passes its threshold to disk. Neither was measured.
- **Tests:** `LargeValueTest.sortsRowsNearTheLimitWithinTheMemoryOfFiveRows`; rows of 61 MB now sort in a heap of 240 MB, and did not in 480 MB. `SortOperatorTest.restoresTheArraysOfVeryLargeRowsAmongSmallOnes` checks the answers.

## Small heaps, and windows

- **Found by** an independent model-run test of the open cases. `ORDER BY` refuses an array, so only a window's `PARTITION BY` sorts by one.
- **Symptom:** With a heap of 256 MiB, a sort of rows of 8 MB exhausted it. With 640 MiB, so did a window over rows of 16 MB, or of 8 MB with a long frame, and larger rows ended the worker.
- **Causes:** A row kept 8 MiB in memory, and could have 64 MiB, whatever the heap. Each thread retained up to 16 MiB for each projection, and a copy of its last output row, outside any reservation.
  A large partition holds about 40 rows, and its excerpt grew to twelve blocks before it spilled. `DENSE_RANK` copied a whole row to compare its keys. Stacked projections escaped the limit of one row.
- **Fix:** A sorted row keeps at most 1/256 of the heap in memory, and larger frames are merged two at a time if memory is refused. The retained copies are gone, and an excerpt of wide rows spills by its bytes.
  A row that is sorted or leaves a stage is limited to a third of the heap, since it exists in about three copies.
- **Cost:** Sorts write arrays to disk from 2.5 MiB with a heap of 640 MiB; not measured.
- **Tests:** `LargeValueTest.refusesToSortRowsOfWhichTheHeapHoldsFewerThanThree`, `evaluatesALongFrameOverRowsOfMegabytes`.
  The changes for retained copies, the merge width and the limit between stages were checked only on real workers.

## Limits that refused valid queries

- **Found by** an independent model-run test of the previous fix, of which it is a regression. No release has it.
- **Symptom:** A worker of 1 GB refused a window over six rows of 9.6 MB, which 0.4.0 answers in 1 to 2 s. The limits also excluded a window over one row of 72 MB and a sort of one of 88 MB, which 0.4.0 answers too.
- **Cause:** That fix limited a window's wide rows to a twentieth of the heap in total, and a sorted row to an eighth. Both assumed the worst frame and thread count, not the memory that the query holds.
- **Fix:** The limit for windows is removed, because their memory depends on the frame: 60 rows of 9.6 MB fit a heap of 640 MiB with `ROW_NUMBER`. The other limit is now a third of the heap; the largest row that was seen to sort had a quarter.
  Of 24 sorts and windows on workers of 1 GB and 512 MB, all that 0.4.0 or the build before these limits answers are answered again, and three more.
- **Cost:** A query that does not fit fails after three attempts that exhaust the heap, as in 0.4.0, instead of being refused at once.
- **Test:** `LargeValueTest.evaluatesAWindowOverWideRowsThatFitTheHeap`.

## Open

- `SELECT DISTINCT` of several rows of 40 MB exhausts a heap of 640 MiB. `LargeValueTest.removesDuplicatesOfWideRowsWithinASmallHeap` is expected to fail.
- A window exhausts a heap of 640 MiB with six rows of 64 MB, and one of 256 MiB with twelve rows of 8 MB. So does a sort of five rows of 64 MB on 256 MiB.
  `evaluatesAWindowOverWideRowsWithinASmallHeap` and `partitionsAWindowByLargeArraysWithinASmallHeap` are expected to fail. Detaching the arrays that a window does not read was not tried.
- A window that is partitioned by arrays can exhaust the heap too: three such queries at once with rows of 80 MB on 640 MiB, and one with rows of 6 or 32 MB on 256 MiB and four cores.
  The rows of 6 MB ended that worker. The cause was not traced; arrays below 4 MiB are in no reservation.
