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
