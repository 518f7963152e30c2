# Exact percentiles

Later changes to the kernels are in [aggregation-speed.md](aggregation-speed.md).

## Problem
An exact percentile has no state of fixed size. The groups range from 8 values (an object in one band) to the whole catalog.

## Decision
| group | method |
| --- | --- |
| up to 32 values | rank all keys by comparing all pairs in vector lanes |
| fits memory | quickselect with vector compression, down to 32 values |
| estimated to be large | a histogram pass gives bounds; a second pass keeps only the values between them |
| larger than memory, against the estimate | external sort of that group's spilled values |

The passes are a plan rewrite over two extra aggregate functions, so the scheduler and the ledger know nothing of them. A sample would give
tighter bounds sooner, but not guaranteed ones. The histogram's resolution is the finest at which it has at most 512 pages of 64 buckets,
which depends on the set of values alone: a retried stage must produce the same bounds.

## Measurements
In ns per row with 90% selected, by the method of [partial-aggregates.md](partial-aggregates.md):

| change | case | before | after |
| --- | --- | --- | --- |
| Vector quickselect and ranking instead of a branch-free scalar quickselect | MEDIAN by object | 13.8 | 6.4 |
| | one global MEDIAN | 9.0 | 5.3 |
| Pages of buckets instead of a hash entry for each | the histogram pass | 43 | 14 |

With 15% selected the pages were slightly slower (12.7 to 13.9); that input has too few distinct values to fill the histogram. A median
over 517 million rows took 6.7 s on one worker with a 1 GB heap and 4 cores (one run).

## Wrong guess
The first version refused a group that exceeded memory, trusting the planner to choose several passes. `MEDIAN(psf_flux) GROUP BY band` over 102
million rows was then refused with 1 GB heaps: bands are uneven, and 13 partitions shared the memory. An estimate may decide speed but never
success, so the external sort was added. It serves DISTINCT too.

## Two passes at any size
Each histogram narrowed the values by about 2,000, so 2 trillion rows took three passes. A bucket has at most about 2^18 different `REAL` values, and the last
pass counts distinct values, so one histogram is always enough for that type. For the others, the second pass now groups by value between the bounds, with one group for all
below and one for all above, and stores the counts. Further histograms read only those, with the count as a weight. Version 0.5.0 would ignore the weight, so the
old passes remain during a rolling upgrade. Only plan shapes and answers were tested; no input here was large enough to time it.

Groups that turn out small take [one pass](kept-rows.md).

## One pass from a sample
A sample of 1/64 of the blocks, which leaves the shared pass, gives each group a bracket. The first pass then has two stages: the histogram of all rows, and the values inside the bracket with their counts.
If the histogram's guaranteed bounds lie inside the bracket, those values suffice. The second pass joins the table with the other groups, and the coordinator skips any scan whose inner join has an empty input.
So the sample decides only the speed, a miss still costs two passes, and the plan has no new operator.

| question | choice | rejected, none of them built |
| --- | --- | --- |
| How is a miss found? | From the histogram. | From the stored counts: that saves the histogram's processor time, but a miss would take three passes. |
| How wide is a bracket? | 1.5 over the root of the group's sampled blocks on each side, and at least 0.2%. A block has few light curves, so it counts as one value. | The error of independent rows, which is 180 times smaller. |
| When? | If that is at most 1%: from 47 billion child rows or 1.5 billion parent rows for each group. | Always: at 20 million rows, the bracket would hold nearly all of them. |

No table here reaches that size, so **it was not timed**. With lowered thresholds, `KeptRowsTest` shows a hit and a miss on a cluster, and `PercentileFuzzTest` compares 45 such plans with DuckDB.
Joins of two partitioned inputs, and more than three percentiles, keep two passes. A selective filter leaves fewer sampled rows than the width assumes, and so misses more often.
