# Aggregation over long light curves

## Problem
Aggregation was 38% of the [profile of the deep mix](deep-roofline.md), and the goal was a third of that time. **The goal was missed:** on one thread the scans of
detections take about 5% less time, which is a seventh of aggregation, and on 32 cores the throughput did not measurably change. Results have the same bits.

## Method
One thread ran the plans of the detection and join scans, 40 `main` and 40 `science`, as one shared scan over 20 million detections in `[band, mjd]` order. Each build had
its own JVM, and they alternated chunk by chunk on one core of an AMD EPYC with AVX-512. The load was 25 to 100 on 32 cores, so one build took from 170 to 290 ns for each
detection. Only figures in one row are comparable. Two JVMs of the same build differed by 0.4% in one run and 2% in another; single scans differ by 10% or more.
Each figure is the median of three to five rounds of one run.

## What was kept
| change | scan, in ns before and after | all 80 scans |
| --- | --- | --- |
| Runs of 80 rows or more are summed in registers, from the uncompacted column (`RunPieces`). Runs come from the parent or from the key's values, so no key is gathered. | three weighted sums by object: 4.1, 3.5; mean and deviation by object: 2.2, 1.7; two sums by class and band: 2.6, 1.8 | -2.5% |
| The row count and a fixed-point sum share one word (`PackedSums`), indexed by cell in small tables | mean by band and seeing: 4.2, 3.2 | -1 to -2% |
| The groups of several batches are finalized together (`PendingGroups`) | amplitudes by object: 2.4, 1.6; deviations of a few selected objects: 1.2, 1.4 | -2% |
| Products of long runs in registers | three regressions by band: 7.6, 6.1 | -4% of 17 scans |
| A dense cache of up to 65,536 cells, however sparse, after that many rows; new cells are searched in one segment only | mean by visit: 4.8, 3.7 | -1%, within the noise |

The first four together took 5% off the 40 `main` scans, with new operators every 2 million rows. With `-XX:UseAVX=2` they took 5 to 7% off 17 scans with sums. On 15 million detections at 50 for each object,
the 80 scans took 1.004 times as long.

A batch of 16,384 detections has only 16 objects. Finalizing those and running HAVING and top-N cost about 8 microseconds however few they were, presumably because the other scans had evicted that code and its objects.
Pending groups give up lazy aggregation, so an operator uses them only after batches in which laziness saved nothing.

## A whole cluster
A default cluster on 32 cores that ran nothing else, with 60 million detections and all 80 `main` scans, in three alternating runs under JFR. DuckDB verified the last list of each.

| | thousand scans per hour | ns for each detection |
| --- | --- | --- |
| 64462846, before | 304, 342, 347 | 308, 274, 274 |
| with all five changes | 342, 335, 342 | 261, 277, 264 |

The first run waited for the host's processors. A list takes only 0.85 s, and the JIT compiler's threads still used about a fifth of a worker's processor time after ten lists of warm-up.

## The floor
Loops in isolation, in ns for each row:

| loop | ns |
| --- | --- |
| cell to group ID | 0.24 |
| add one word to a cell | 0.38 |
| convert a float to a packed word | 0.10 |
| sum floats of a run as doubles, with their bounds | 0.10 |
| sum doubles of a run in two verified digits | 0.17, or 0.12 without the mask |

In the mix the same loops take about twice as long, and none exceeds 5% of it. The `main` scans put about 6 rows for each detection into groups that have no runs, which takes 4 ns at these rates,
and sum about 15 columns by runs, which takes 2. They measure about 25. The rest is spread over computing cells, compaction, cache misses and the fixed cost of each batch.

## One loop for filter, expression and aggregate
Hand-written loops stood in for generated ones: `COUNT(*), AVG(v) WHERE a < c GROUP BY FLOOR(x * 0.05)`, with 200 groups and all data in the second-level cache. Best of 25 rounds, in ns for each row:

| selected rows | separate kernels | one scalar loop | one vector loop, then the additions |
| --- | --- | --- | --- |
| 15% | 0.47 | 1.65 | 0.40 |
| 50% | 0.70 | 1.71 | 0.70 |
| 90% | 1.20 | 1.95 | 0.81 |

The scalar loop loses. The vector loop saves up to 0.4 ns for each of about ten such scans in 40, an estimated 2 to 5% of the mix, but shares no expression between scans. It would also be Vector API code
that each new query shape first runs in the interpreter, and that [boxes its vectors](aggregation-speed.md) beyond some size. So no generator was built.

## Tried without gain
These were never committed.

| attempt | result |
| --- | --- |
| Testing each packed addition for overflow and for a new cell | The loop takes 0.62 ns instead of 0.38, and unrolling by hand does not help. The mix was 2% slower than before. The cells are now scanned after every 4,096 rows. |
| Two adjacent words for each cell | 1.0 ns, against 0.76 for two passes. |
| Cells by the row of the visit, with keys evaluated once for each visit | Mean by band and seeing: 3.1 to 3.3 ns; by visit: 4.3 to 5.3. Evaluating the keys was not the cost, and a field's 1,250 visits lie on as many cache lines. |
| One register kernel for floats and doubles, with four unverified digits for products | 24 scans took 4% longer. |
| A helper that takes vectors, late in the product loop | Twice the time of the old code. It is now inlined by hand. |

## Not built
Scans share no partial sums or group IDs. Nearly every scan has a filter on a measured value, or its own bin width: one pair of the 40 `main` scans sums the same rows, and sharing would save an estimated 1%.
Cells by the stored dictionary codes of `visit_id` or `mjd` would save one pass in about four scans of 40.

## Memory
The 80 scans reserved at most 42 MB on one thread over 20 million detections, and 15 MB with new operators every 2 million. None spilled. So 32 threads with 3 million each need under 1.4 GB, where a worker
of 24 GB allows its scans about 8. This is arithmetic; 100 million detections were not run.

An unfiltered count and mean by visit and detector reserved 80 MB on a thread, and exchanged 13 bytes for each detection. With 160,000 visits it has at most 30 million groups, or an estimated 1.5 GB in the
final aggregate, against about 5 GB for one query. Exchanged results do go to temporary files beyond 1 MB, or 32 kB for each partition, whatever the memory.
