# Coalesced scans, and the passes of one query

## Problem
The cached mix was 5.3 times DuckDB against a goal of 10, so the aim was to halve the processor time of detection and join scans.
**That was missed:** the templates gained about 10%, and a list of costlier variations 24%. Single slow shapes gained 2 to 4 times.

On a whole worker (32 threads, AVX2), 80 unseen `science-held-out` scans took 51.1, 50.7 and 56.1 processor seconds, alternating with 57.7, 54.4
and 52.8 at 1b0bcfa. Those ranges overlap. Scans per hour rose from 130,100 to 149,300, which includes other changes to scheduling.

## Method
One thread ran whole plans over the chunk files of 10 million detections and 20,000 visits, on Zen 5 with a load of 25 to 90 on 32 virtual
cores. Each variant had its own JVM. The JVMs were pinned to one core and alternated chunk by chunk, for two to five rounds. Figures are ns of
thread time for each detection row. Two JVMs of one build differ by up to 3% for a list and 15% for one query. A digest of every result was
compared with the earlier build's; only `POWER` with exponents 3 and 4 differed, as intended.

The lists are the 31 detection and join templates of `science`, 35 of `main` and `held-out`, and 67 variations written to find slow shapes.
Most changes were measured in groups, so a row below is the query that only that change should affect.

## Where the time is
A `science` scan cost 2 to 23 ns at the margin of the mix, and 3 to 21 alone. About half of a lone scan is decoding, which the mix
shares. The mix loses most of that gain again: a vector pass of 0.055 ns takes about 0.17 there, because its input has left the L2 cache.

| loop in isolation, in Java | ns per row | loop | ns per row |
| --- | --- | --- | --- |
| gather: scalar, masked index, vector | 0.46, 0.51, 0.55 | comparison into a bitmap | 0.055 |
| add one word by group ID; count | 0.51; 0.41 | compress floats | 0.11 |
| add two words: scalar, one 128-bit vector | 0.87, 0.86 | reduce one vector of longs | 0.96 |

C takes the same time for the gather, the count and the compression. On a worker with 32 threads (AVX2, 100 million detections), child rows were
86% of the samples, parent rows 6%, collection 0.8% and compilation 0.4%. The largest groups were updates by group ID (11%), compaction (10%),
splitting exact sums (9%), visit lookups (8%) and decoding (8%). On another such machine, a list of 2 s spent its first 0.6 s at about two thirds of the
cores and its last 0.25 s at one third.

## Coalescing
A scan that keeps 6% of the rows spent over 100 ns on each, mostly in reloading its operators and tables for every batch. An aggregate or window
that keeps at most a quarter of a batch now copies its input columns to a buffer, and runs once for up to 8,192 rows.

| | without | with |
| --- | --- | --- |
| `science` on one thread | 249 | 235 |
| the same with buffers of 4,096, and of 16,384 up to half of a batch | | 247, 237 |
| `mirror_degradation`, `quasar_structure_function` | 7.3, 4.6 | 3.7, 2.3 |

We had expected 20%. **On a whole worker the gain is about 1%, which is within the noise.** It was kept for the selective scans' own cost.
These are processor seconds for 80 `science` scans on the 32 threads, with the variants alternating in one process:

| batch rows | buffered up to | four runs |
| --- | --- | --- |
| 16,384 | never | 52.7, 48.0, 50.0, 49.1 |
| 16,384 (kept) | 25% | 51.0, 48.3, 49.5, 49.0 |
| the same without prefetching tables | 25% | 46.8, 49.8, 49.9, 50.8 |
| 8,192 | 50% | 49.2, 49.7, 48.5, 50.0 |
| 4,096 | 50% | 55.1, 53.8, 53.2, 55.1 |
| 4,096 | all rows | 61.5, 59.8, 59.9, 59.2 |

Small shared batches with large private ones were meant to keep the columns in the L2 cache. The copies and the lost shared expressions cost more.

## Slow shapes
| change | query | before, after |
| --- | --- | --- |
| The series of `EXP` exceeded the nodes' `FreqInlineSize`, so it ran as a scalar call. It is now split. | three `POWER` calls | 61, 20 |
| Exponents 3, 4, -1 and -2 by compensated multiplication | skewness by object | 34, 11 |
| Vector `ATAN2` | histogram of position angles | 25, 6.4 |
| Vector `DISTANCE` beyond 5.7 degrees, with our own arcsine | distance from the visit's center | 26, 14 |
| NULL integer keys by a blend, and vector division by a constant | `ROLLUP (band, detector / 9)` | 26, 14 |
| REAL keys in the dense cache | two such keys | 15, 8.8 |
| `CASE WHEN c THEN 1 ELSE 0` is summed from its bitmap | four conditional counts | 15, 9.2 |
| A count with mostly NULLs adds its rows instead of subtracting the others; no masking for extrema | seven calls by detector and band | 16, 11 |
| DISTINCT in runs with a bit set or one table pass | nights and bands by object | 17, 9.1 |
| Byte counters in the percentile histogram, and the change to counts | median by band | 38, 22 |
| Fewer stores for misses of the dense cache, and no prefetch for keys in sky order | HEALPix cell and band | 25, 19 |
| Whole-partition window results filled by runs | sigma clipping | 19, 12 |
| No peer groups after a sort without ties | cumulative sum | 42, 37 |
| Small percentile groups sorted together | median by object and band | 34, 28 |
| One hash lookup for each parent and string | join with each object's mean by band | 42, 34 |

On `science`, three-digit exact products in one pass gained 2% together with the window changes. Leasing the temporary arrays of per-object
aggregates, which were 40% of 83 allocated bytes per row, gained 4% together with fewer visit lookups and pruning by page ranges.

## Tried without gain
| attempt | `science` |
| --- | --- |
| Compacting a selective FILTER, and compacting before a cheap conjunct (8d11bedd) | the affected scans within 4% |
| Adding the run sums of a whole batch to the limbs at once (e3a2a9db) | +0.4%; the profile had charged 12% of one query to that step |
| Blocks of 512 for sums; compact batches up to 75% of the rows | +2%; +1% |
| No bounds checks in the Vector API, compact object headers, 64-byte alignment, no loop safepoints, `LoopUnrollLimit=150` | +3 to +4% each |

## Not built
- **Shared group IDs, orderings and partial sums.** Each scan has its own filter and bins. An order of all light curves costs about 5 ns, and
  a filtered window's own about 1.5, so it needs several unfiltered windows at once. Filters, visit lookups and the bitmaps of string keys are shared.
- **Cells as group IDs, and the count packed into a limb.** Each saves one scalar pass, an estimated 1.5 to 3%.
- **Aggregating by visit before the join.** With numbered keys it would save one more pass, and it needs 2 million states for each thread in production.

Still slow, at 20 to 45 ns: cumulative and RANGE frames over all rows, three weighted sums by object and band, a join with each object's maximum,
`COUNT(DISTINCT object_id)` beside extrema, and `ASIN`.

## A wrong answer on the way
The fuzzer's seed 9400 failed on `s || s` for a computed string under a filter. The first use computed the selected rows. The second made computing
all rows look cheaper, which wrote the codes of a new dictionary into the array of the first result. A node now takes another array for that.
