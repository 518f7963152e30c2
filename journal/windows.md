# Window functions

Later changes to the kernels are in [aggregation-speed.md](aggregation-speed.md).

## Problem
Light-curve windows have millions of partitions of about 50 rows, which are adjacent but not in time order. With the general radix sort,
LAG by object cost 32 ns per row, eight times a per-object standard deviation. At the other extreme, one partition can be the whole catalog.

## Small partitions
The operator never moves its input. It sorts row indexes, computes a call only when it is read, and writes the results back at the rows' own
indexes, so other columns stay lazy. In ns per row, by the method of [partial-aggregates.md](partial-aggregates.md):

| change | case | 90%: before, after | 15%: before, after |
| --- | --- | --- | --- |
| Rank by comparing all pairs in vector lanes, up to 640 rows; skip sorted partitions | LAG by object | 32.6, 12.0 | 59.2, 27.4 |
| The same, after dividing by code bitmaps | LAG by object and band | 59.6, 17.1 | 85.2, 46.6 |
| The same, with frames as differences of prefix sums | AVG of five rows | 73.5, 34.2 | 107.9, 58.6 |
| 31-bit prefixes instead of 64-bit keys | LAG by object | 21.3, 20.3 | 42.8, 42.1 |
| Shift all rows at once, then clear the partition boundaries | LAG by object | 20.3, 16.3 | 42.1, 36.1 |
| Four comparisons for each accumulation; results written without a gather | LAG by object | 9.6, 8.3 | 27.9, 24.0 |

Twice the lanes were expected to halve the ranking time and gained almost nothing at first. The likely cause is the latency of the masked
addition; unrolling recovered only a part. Sharing one sorted order between queries was not built: a survey day has few windows at once, with
different filters and partitions.

## Frames
Exact sums can be subtracted, so narrow frames are differences of prefix sums of the limbs. MIN and MAX cannot. A segment tree would handle all
of them in n log n steps, but frame bounds never move backward, so each frame is one suffix and one prefix around a split that moves only
when a frame passes it: linear, and it needs only the merge that partial aggregates already have. EXCLUDE makes up to three such ranges.
Percentiles and DISTINCT recompute each distinct frame, which is quadratic for a running median.

## Partitions larger than memory
The alternative to reusing the in-memory code was a second, row-at-a-time implementation of every function over file cursors. Instead the
partition is spilled in blocks, and an excerpt that covers the bounded ends of the frames slides over them. A first pass summarizes each block: an
aggregate state, or the first and last n values for LAG, LEAD and NTH_VALUE. Unbounded ends read the summaries. ROW_NUMBER and a running SUM
over one partition of 20 million rows, with an AVG by band, took 16 s on one worker with a 1 GB heap (one run); the last running sum had the
same bits as the global SUM.

## Frames larger than memory
The excerpt must hold a frame's bounded ends and all rows between them. `SUM(psf_flux) OVER (ORDER BY band)` on 11 million rows was
therefore refused with a 400 MB budget: one peer group is a sixth of the table. When the excerpt outgrows the budget, the calls now
continue by random access to the blocks. Rows whose frames begin and end in the same blocks are evaluated together by the in-memory
code, on those blocks only, and a segment tree gives one state for the blocks between. That query takes 8.5 s (two runs, loaded
machine); a 300-day moving average of the same rows, which ran before too, takes 6.6 s.

Percentiles and DISTINCT have no bounded state, so each distinct frame is streamed through the spilling aggregate. That is linear for a
few peer groups and quadratic for a running median, which would run for days; it is refused after 200 passes instead.
