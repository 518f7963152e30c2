# Aggregation in a shared scan: time and memory

## Problem
Grouping, aggregation and windows were half of the processor time of the survey day's detection scans, and a worker with 32 scan
threads and a 2 GB heap spent half of its time collecting garbage. The goal was to halve that share, with the same result bits, and to
fit the heap. **The first goal was missed:** the mix is 14% faster, which is about a quarter of that share. The mix now runs in that heap, with a few full collections.

## Method
One thread ran the chunk stages of many queries over real chunk files (50 million detections and 20,000 visits, or 25 million and
200,000), on Zen 5 with `-XX:UseAVX=2` unless stated. The unit is ns per table row for all queries together, with decoding. The machine
had a load of 20 to 110 on 32 cores, and one build measured from 155 to 260 ns within minutes. So two builds ran at once, pinned to one
core, and thresholds alternated chunk by chunk in one JVM. Only figures in one row are comparable. Differences under 3% for a mix, or
10% for one query, are noise. Most figures are the medians of one such run.

The profiler charged inlined loops to their neighbors: it gave 10 ns to a loop that costs 0.5. Profiles were only usable with
`-XX:CompileCommand=dontinline` for every method with a loop.

"Other queries" are 27 queries on windows, medians, statistics of two variables and large groupings, written for this work. The last ten
were written after a run of the held-out templates had shown which kinds of query gained least, though without seeing those templates.

## Result
The same executor, with the old and the new packages `aggregate`, `hash`, `window` and `sort`:

| queries | ns before, after | bytes allocated for each row |
| --- | --- | --- |
| 40 detection and join scans, 20,000 visits | 169, 146 | 70, 24 |
| the same, 200,000 visits | 192, 166 | 72, 25 |
| the same with AVX-512 | 192, 178 | 72, 26 |
| the 27 other queries; three of them give most of the gain | 704, 405 | 688, 223 |

## The floor
Loops in isolation, ns per value, best of 14 rounds:

| loop | ns | loop | ns |
| --- | --- | --- | --- |
| gather and widen a float | 0.29 | all three fused, one digit | 0.95 |
| split a double into two digits | 0.15 | all three fused, two digits | 1.43 |
| add one digit, two digits by group ID | 0.35, 0.57 | lookup, count and one digit fused, without group IDs | 1.40 |
| cell to group ID | 0.39 | three limbs of 50-row runs in registers | 0.53 |
| count by group ID | 0.27 | the same as running sums, without the runs | 0.36 |

The plan had been one fused or generated loop for each query. Separate passes are as fast or faster, because the arithmetic is then
vectorized and only the indexed accesses are scalar. So no code is generated. The profile was flat before and after: no loop of these
packages exceeds 5% of the mix. Halving needs fewer passes over each selected row, and we found no way to share a pass between queries
that select different rows.

## Changes for time
| change | case | before, after |
| --- | --- | --- |
| Leased arrays, lane masks from tables, sums in blocks of 1,024, extrema of runs on the floats themselves (measured together) | mix | 190, 171 |
| | MIN and MAX of two columns by object | 10.3, 5.1 |
| Two digits in one pass, starting at the data's first bit for runs | mix | 214, 198 |
| | three weighted sums by object, two queries | 39, 30 |
| Finalization without scalar passes, 32-bit prefixes for percentiles, leased window results (together) | 17 other queries | 232, 214 |
| | AVG and STDDEV by object and band | 43, 32 |
| Ranking up to eight short partitions in one pass | LAG by object and band | 22.2, 19.9 |
| A page cache in the percentile histogram, and rows in runs | two percentiles by band, first pass | 216, 121 |
| Keys on a decimal grid use the dense cache | GROUP BY band and two ROUNDs | 145, 56 |
| | one ROUND with 150 groups | 11.1, 9.9 |
| Only the products that a call needs, and one pass less for NULLs | COVAR_SAMP by month | 11.6, 9.6 |
| Retrying the dense cache when the groups have doubled, and no hash slots behind it | three keys, about 200,000 groups, against the old packages | 275, 57 |

Summing small integers as floats, and prefix sums for very short runs, remove passes but gained less than the noise.

## Changes for memory
Every operator instance, one for each scan and thread, kept batch-sized buffers, up to about 700 kB by their declared sizes: 1.8 GB for
80 scans on 32 threads. They now come
from a pool of the thread (`ArrayLease`). With 20,000 visits the live heap of such a worker was then 400 to 650 MB.

With 200,000 visits it was up to 1.15 GB. A GROUP BY visit has 60,000 groups on every thread, at about 116 bytes each. Half of that was hash
slots that the dense cache made useless, and count arrays that stayed zero. A cache that holds every group proves that an empty cell is a new
group, so the slots are now built only when a key leaves the cache's ranges. For 240 scans on 32 threads and 12 cores, with 2 GB, one run each:

| | CPU seconds | seconds of pauses | full collections |
| --- | --- | --- | --- |
| with slots | 64 | 5.2 | 26 |
| without | 45 | 1.0 | 5 |

That release is small, so its queries create their state more often than at full size; the load differed between the runs.
State still exists for each scan and
thread; one table for all threads, partitioned by key, was not built.

## Boxed vectors
Two kernels allocated every vector in some query mixes and none in others (20 and 390 bytes per row). `-XX:+PrintInlining` showed the cause:
the loop had been inlined into its caller, the compilation reached `NodeCountInliningCutoff`, and a small helper that takes vectors was left
as a call. Forcing the helper inline did not help. Keeping the loop out of line did, so all nodes run with `-XX:FreqInlineSize=100`. In steady
state it costs nothing (196.3 against 195.7 ns, and 234.8 against 236.1).

## Tried without gain
| attempt | result |
| --- | --- |
| Compressing selected values by vector permutation instead of gathering | Equal below a third of the rows for floats, and two thirds for doubles; used only above. |
| No counting sort for four limb passes over 20 groups | 16.1 to 20.1 ns for two queries. |
| No prefetching of group tables | The mix took 3% longer. |
| Compact batches for aggregates by object | No gain; they are used for windows. |
| A scalar counting sort instead of one bitmap for each dictionary code | About 3 ns per row against 2: equal codes wait for each other's stores. |
| A binary search for the runs of a block | 1.1 ns against 0.5 for a linear one. |
| RANGE bounds on a DOUBLE without the comparator | 29.8 to 28.6 ns; the time is mispredicted branches. Removed. |
| One radix pass over light curves of more than 72 rows before ranking | 16.1 to 15.5 ns by time, 17.7 to 19.9 by flux (best rounds). Not kept. |

## Not built
- Shared top-N thresholds: sorting is 1% of the mix.
- One light-curve order for all windows: it pays only with two or more windows over most rows, and ranking a filtered curve is quadratically cheaper.
- Indexing states by cell, or packing the count into a limb: each would save one scalar pass, an estimated 2 to 3% of the mix.

Lone object scans spend 5 of 40 ns per row in these packages. The rest was opening chunks, scheduling and expressions.

## Tests
Of eight planted faults, two passed the first tests: a missing carry after shifted digits, because the test's values happened to align with
a limb, and appending to a table whose cache lacks a group. Both now have a test.
