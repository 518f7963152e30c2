# The slowest shapes of a shared pass

## Problem
Scans of long light curves are limited by the processors, and the goal was twice the scans per hour of 68db5a18 on templates that no tuning has seen.
[Generated loops](generated-loops.md) did not gain that. This attempt looked for the shapes that cost most, and for costs that all scans have.
**The goal was missed.** Several shapes take a third to two thirds of their time, but a list of different shapes takes only about 9% less.

## Method
64 scans of different shapes were model-written before the executor was read, and split at random: one half for tuning, and one only for reporting.
58 further ones searched for slow shapes. They had the same author, so some resemble scans of the second half, as the nightly groups do.
One thread ran whole plans over 5 to 10 million cached detections from `release generate --deep --objects 8000 --visits 105000`.
Each build had its own class loader in one JVM. They alternated slice by slice on **one pinned core**, and gave the same digests of their results.
Equal builds differed by 15% without pinning, and ratios repeated within about 3% with it. The machine's load was 40 to 180 on 32 cores, so only figures in one row are comparable.

## What was kept
In ns for each detection, within a pass of about 130 scans, with AVX-512:

| change | scan | before | after |
| --- | --- | --- | --- |
| `CodeSorter` ranks a key's dictionary once for all scans, and places each row at its rank | `ROW_NUMBER` by time over all bands | 11.9 | 8.4 |
| | median gap between detections | 11.3 | 7.5 |
| and `LAG` copies between rows in one loop | the same | 16.8 | 10.1 |
| `FrameSums`: prefix sums of two digits, without a state for each row | moving average | 28.0 | 12.0 |
| | running sum of one band | 8.9 | 5.2 |
| `RANGE` bounds of a real key are counted a vector at a time; with `CodeSorter` | detections in the last ten days | 24.1 | 16.9 |
| `RunJoinBatch` passes the left columns of a join with one right row for each run | clipping by each band's median | 16.4 | 8.6 |
| `DISTINCT` skips a row that repeats its predecessor | objects by band | 22.3 | 5.8 |
| | objects by month | 10.9 | 9.3 |
| `ARG_MAX` visits only the best rows of a run | time of each object's peak | 13.4 | 5.3 |
| Two digits of a sum share one loop of indexed additions | mean quotient by flags and band | 7.3 | 6.0 |
| `FrameSums` for groups of up to 32 rows; AVX2, eight scans, overloaded machine | two nightly means | 174 | 113 |
| | weighted monthly means | 146 | 92 |
| Dictionary results share their subexpressions; AVX2 | all scans: bytes allocated; the time did not change | 120 | 109 |

Not measured by themselves: one sort for all percentiles of short groups, and a simpler search for new cells.

`FrameSums` rounds a mean once with two divisions. If `s + e` is the exact sum and `q` the rounded `s / n`, then `s - q n + e` is exact, and too short for its quotient to round onto a midpoint.
That needs the sum to span under 104 bits. A batch with a wider range takes the accumulators.

## Whole lists on one thread
Time after these changes over time before, in each round. The rows marked * lack the sums of short groups.

| list | ratios |
| --- | --- |
| the 32 scans for reporting | 0.98, 0.90, 0.90, 0.91 |
| the same *; with AVX2 * | 0.98, 0.97, 0.98; 0.92, 0.95, 0.98, 0.96 |
| the same, each alone * | 0.98, 0.99, 0.97 |
| the same and 80 `science` scans, at 50 detections for each object | 0.97, 0.96, 0.99, 1.01 |
| 80 `science` scans of wide rows * | 1.00, 1.01, 1.00 |

## On a cluster
A default cluster on 32 cores (Zen 3, AVX2) had 64,000 objects, or 80 million cached detections. The second build also has all other changes up to "Sum short groups of a light curve without accumulators".
Each of three alternating runs warmed up on 1,200 scans of a set, and timed three lists of 80 and two of 400. DuckDB confirmed one scan of each `held-out` template in five of the six runs.
The second run of each build waited 200 to 350 processor seconds for the host, and that of 68db5a18 timed out before its verification. Medians of each run:

| list | thousand scans per hour, 68db5a18 | after | ratio of medians | ns of all nodes for each detection, 68db5a18 | after |
| --- | --- | --- | --- | --- | --- |
| `held-out`, 400 | 360, 290, 399 | 448, 414, 428 | 1.19 | 1,232, 1,350, 1,109 | 1,005, 1,043, 1,023 |
| `held-out`, 80 | 242, 182, 266 | 277, 276, 283 | 1.14 | 306, 352, 286 | 259, 277, 271 |
| `science`, 400 | 248, 186, 304 | 292, 248, 303 | 1.18 | 1,637, 2,030, 1,487 | 1,582, 1,703, 1,505 |
| `science`, 80 | 207, 195, 213 | 221, 162, 210 | 1.01 | 412, 443, 393 | 397, 442, 395 |

The best run of 68db5a18 gives the safer ratios: 1.07 and 1.04 for `held-out`, and none for `science`. The held-out templates were not profiled. AVX-512 was not measured on a cluster.

On another such machine, `compare_peers.py` timed three lists of 80 `held-out` scans of 100 million detections at 7ac4bc1f, in one run. Skyshard took 1.29 s (1.28 to 1.33),
and DuckDB 1.5.6 7.74 s (6.74 to 7.78): **6.0** times as long, against a goal of 10. All 80 results agreed. DuckDB 1.5.1 had taken 5.82 s on an earlier machine, which would give 4.5.
The run's timeout ended it before ClickHouse had a result.

## Tried without gain
None of these was committed.

| attempt | result |
| --- | --- |
| Loading the headers of a scan's 150 to 600 nodes and operators in one loop before its step, so that their cache misses overlap | 3 to 6% slower |
| Sums of doubles that test no NULL, after a pass that excludes those; AVX2 | Regressions 8 to 10% faster, and plain sums 7 to 13% slower; the list 1.00 |
| Making a quotient NULL by bit operations instead of `Math.min` | 3 to 7 times slower: the compiler did not vectorize `doubleToRawLongBits` |
| `VECTOR_ACCESS_OOB_CHECK=0`; `LoopUnrollLimit=150`; compact object headers | Each within the noise of separate JVMs, about 5% in the last two rounds |

## Corrected roofline
Loops in isolation on a busy Zen 5, in ns for each row of a batch of 16,384:

| loop | data in the second-level cache | beyond it |
| --- | --- | --- |
| testing an INTEGER | 0.05 | 0.09 |
| compressing an INTEGER | 0.13 | 0.20 |
| multiplying two DOUBLEs | 0.19 | 0.50 |
| dividing two REALs; with AVX2 | 0.34; 0.50 | |
| looking a value up | 0.47 | |
| adding one word to a cell; two in one loop; four adjacent ones as a vector | 0.66; 0.96; 1.03 | |

A typical grouped scan has two tests, a key, a quotient, two compressions, a conversion to digits and two additions to a cell. At these costs that is 2.7 to 3.5 ns, and such scans measure 4 to 8 in a mix on that machine.
So passes are within about twice the bound of **this design**, as the [earlier estimate](generated-loops.md#corrected-roofline) found, and twice the speed would be the bound itself.
The profile on the quiet cluster is as flat as on one thread. With 400 `science` scans, in percent of the passes: exact sums of runs 13 to 15, compressing and gathering rows 10 to 11, cells 5, arithmetic 4 to 5, and no other method 3.
The passes were three quarters of a worker's Java samples.

## Not built
The gains are estimates from the profiles, for a whole list.

| design | gain | obstacle |
| --- | --- | --- |
| Adding to the cells of visits by expanding each code mask | 4% with AVX-512 | AVX2 needs as many instructions as the indexed addition. |
| Inexact sums with an error bound, and exact ones only if the rounding is in doubt | 3% | Only products get much cheaper, and only in groups that end within a batch. |
| Tests that skip the words without a selected row | 1.5% | Such a result cannot be shared. |
| A `HAVING` bound before a median | under 2% | Medians by object are that share. |
| Sharing the sums of equal runs between scans | 2 to 4% | It needs equal conditions on rows, so repeated templates. |

The slowest remaining shapes are groups by visit and detector (50 ns, hashing), groups of an object's nights (10 or more, half of it dividing the rows), ranks by flux (12),
moving deviations (10), deviations of a DOUBLE by visit (10), and `SKEWNESS` or `REDUCED_CHI2` (8 to 9), which have no kernel for long runs.
