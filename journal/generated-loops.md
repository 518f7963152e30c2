# Generated loops and shared summaries

## Problem
Shared scans of long light curves are limited by the processors, and their [profile is flat](deep-remaining-costs.md). A prototype with one hand-translated
Vector API loop for each scan had measured 1.7 to 2.3 times the speed. The goal was twice the scans per hour with 400 scans, and 1.7 times with 80.
**The goal was missed.** A general and exact version of that design gains nothing by itself. What gains is sharing its results between scans, and larger batches.
On a cluster, that is 4 to 11% on the `main` templates, and **nothing on the held-out ones**.

## Removed
The commit "Remove the generated loops" deletes this design, which is in 7192d107 and f662525c. It keeps the larger batches. The criterion was a gain of 10% on scans that do not repeat a template.
One thread scanned 5 to 10 million cached detections with AVX-512, and the builds alternated slice by slice on one core of a busy machine. In ns for each detection:

| list | with the loops | without |
| --- | --- | --- |
| 32 scans of different shapes that no tuning had seen | 192, 149, 120, 140, 144 | 183, 143, 117, 138, 141 |
| `science`, 80 scans | 130, 130, 135, 140, 157 | 134, 135, 136, 143, 163 |
| `science`, 400 scans | 603, 536, 561 | 628, 564, 573 |

## Result on a cluster
A default cluster on 32 quiet cores with only AVX2 had 64,000 objects, or about 80 million cached detections. The builds were 68db5a18, and that commit with only these changes.
Each of three alternating runs warmed up on 2,000 `held-out` and 1,200 `main` scans, and timed three lists of each size. DuckDB confirmed one scan of each template of each run's last `held-out` list.

| list | thousand scans per hour, before | after | ratio of medians | ns of all nodes for each detection, before | after |
| --- | --- | --- | --- | --- | --- |
| `held-out`, 400 | 337, 366, 370 | 338, 363, 354 | 0.97 | 1,333, 1,232, 1,225 | 1,269, 1,237, 1,240 |
| `held-out`, 80 | 232, 244, 245 | 241, 246, 245 | 1.00 | 336, 318, 316 | 329, 313, 318 |
| `main`, 400 | 508, 536, 544 | 571, 557, 550 | 1.04 | 851, 808, 774 | 736, 766, 756 |
| `main`, 80 | 309, 351, 358 | 388, 380, 391 | 1.11 | 242, 220, 216 | 200, 194, 203 |

The first run of 68db5a18 waited for the host's processors. The held-out templates were run only for this table, and were not profiled. With 400 `main` scans, the passes alone take
about 450 of these 800 ns (see below, on another such machine), so the costs outside them matter as much as the loops. AVX-512, wide rows, short light curves and lookups were not measured on a cluster.

## Design
The packages were `executor.loop` and `executor.fused`.

- A `FusedScan` replaces a view of a child table and its aggregate, if that has only counts, moments and extrema of expressions that cannot fail.
  The graph still evaluates the conditions and every function that is more than one IEEE operation, so their kernels remain the only definition.
- A `Summary` calls its loops for each run of one parent and band. Parent values and constants are parameters, so a class belongs to a shape.
  If the keys are constant in a run, sums stay in registers. Otherwise the loop compresses each row's cell and digits, and scalar loops add them to dense tables.
  Keys that are functions of one dictionary-encoded column, such as the visit, use its codes as cells.
- Sums are split into digits on fixed scales. A loop verifies that every value and key is in its calibrated range, and a rejected piece of a run
  takes a scalar path. So calibration affects only the speed. Fewer than one row in 1,000 was rejected in each template's summary, but for one with 1 in 200.
- Scans with equal aggregates and equal conditions on rows share one summary. Each applies its own conditions and keys on the parent or the visit to the results.
  Nothing outlasts a slice, so there is no cache, and no new state to flush or retry.
- A loop is generated after 8 million rows, and a background thread calls it until it allocates nothing. That takes 0.1 to 1 s. Scans use the operators until then,
  and forever if it keeps allocating. The cache holds 1,024 classes.
- The operators keep passes of under eight scans, runs of under 64 rows, conditions that select under 22% of the rows, cells of over five words,
  and summaries with too many results or rejected rows. So none of their special cases could be deleted.

## Each step by itself
One thread ran whole plans over 10 to 17 million cached detections, 1,250 for each object. The variants alternated chunk by chunk in one JVM, and all gave the same results.
The processor was a Zen 5 on a machine with a load of 15 to 80, where one build varied by a factor of two. Only figures in one row are comparable, within about 5%.
They are ns for each detection in the last three rounds, with the 200 detection and join scans of a `main` list of 400.

| variant | rounds | variant without the step | rounds |
| --- | --- | --- | --- |
| all steps | 316, 293, 293 | none of them | 383, 356, 387 |
| all steps | the same | no shared summaries | 367, 336, 323 |
| all steps | the same | batches of 16,384 rows, not 32,768 | 350, 335, 311 |
| all steps, `-XX:UseAVX=2` | 310, 433, 449 | none of them | 360, 530, 532 |
| all steps, 54 scans of which no two have the same template | 166, 181, 179 | none of them | 167, 185, 185 |
| all steps, each of those scans alone; with AVX2 | 0.98; 1.02 of the time | none of them | |

Sharing needs equal aggregates and row conditions. The benchmark has them because it repeats its templates, and real traffic may have fewer.

On 32 quiet cores with only AVX2, each thread ran all scans on other chunks. This build still fused selective scans. Medians of three rounds, in ns for each detection:

| list | operators, 16,384 rows | 32,768 | loops, 16,384 | 32,768 | 65,536 |
| --- | --- | --- | --- | --- | --- |
| `main`, 400 | 482 | 462 | 447 | 427 | 415 |
| `science`, 400 | 893 | 886 | 895 | 862 | 935 |
| `main`, 80 | 140 | 163 | 134 | 141 | 155 |
| `science`, 80 | 277 | 300 | 284 | 307 | 352 |

So batches double only from 128 scans of a table on.

## Why the prototype is faster
Run at the same time, the prototype took 245 ns on that list, and 166 with shared partial aggregates, where the operators took 362. It omits 2 of the 23 templates.
It has eight lanes throughout, so it was not run with AVX2.

| scans, in ns for each | operators | these loops | prototype | cause |
| --- | --- | --- | --- | --- |
| a window, a median and two top-N, together | 7.0 | not covered | 2.1 | It has a special loop for each, and produces no output. |
| one band of some objects, four templates together | 3.3 | 3.5 | 1.6 | A general scan costs about 0.3 ns, or 5 microseconds for each batch, before any row. |
| three weighted sums by object | 3.1 | 3.1 | 2.4 | It has fixed scales and no fallback. |

The first two columns are from a later run. They include about 0.1 ns of decoding for each scan, and the third does not.

## Corrected roofline
The [earlier one](deep-roofline.md) used the best times of an idle core. These unit costs are means on a busy one, with AVX-512. The counts are estimates for the list above, before sharing.

| work for each detection | count | ns each | ns |
| --- | --- | --- | --- |
| copying and decoding, measured | | | 20 |
| conditions, over whole batches | 200 | 0.1 | 20 |
| vector operations, at 0.2 ns for eight rows: 14 for each exact sum, and 10 for each key | 2,600 | 0.025 | 65 |
| additions to a cell: 0.7 ns among 2,000 cells, and 1.4 among two | 45 | 0.8 | 36 |
| logarithms and lookups of visit values | 25 | 0.5 | 12 |
| windows and medians, as the prototype has them | | | 10 |
| total | | | about 165 |

The operators take about 360 on such a core, so this bound is 2.2 times their speed, and the goal was nearly the bound. What stands in the way:

- **Exactness.** An exact sum of a DOUBLE needs 12 to 15 vector operations, and one of products about 20 more. The operators' kernels for long runs already had that cost.
- **The fixed cost of a scan and batch,** a fifth of the time: batches of 65,536 rows saved 14 to 20% on one thread, and lose on 32. A step follows about 50 references that the other scans have evicted.
- **Scans that the loops do not cover** are a quarter of `main` and over half of `science`: windows, medians, top-N, extractions and groupings with many keys.
- **Results** of runs and visits are a tenth of the time. Deep fields, a fifth of these rows, have too many visits for cells.

## What failed
| attempt | result |
| --- | --- |
| Fusing scans of one band | Up to twice as slow as the operators, whose shared buffer runs each scan once for six batches. |
| Cells of 10 to 14 words | 1.4 to 1.7 times slower than sorting the rows by group. |
| Dividing in each loop although several scans need the quotient | With AVX2, three weighted sums took 4.3 ns instead of 3.4. Such a quotient is now an input. |
| Cells of adjacent words, added four rows at a time, with an OR that detects overflow | 1.4 ns for each addition, against 0.7 for a plain loop. Tables are now scanned every 6,000 rows. |
| Testing a top-N's threshold before its conditions | 1.00 of the time, even for `TOP 2` over 52 million rows. Presumably some row that fails a condition nearly always passes the threshold. |
| Copying the occupied words of a sparse kernel's input, instead of gathering rows | Within the noise. |

The commit "Remove two shortcuts without gain, and fuse only many scans" removes the last two.

**Boxed vectors** had four causes: over about 45 operations, of which a compression counts seven; a value whose class the compiler knew only from a profile, so each is now cast;
an accumulator that is assigned to itself; and a warm-up so slow that a busy compiler never chose the loop. A warm-up on three vectors also left invariant range checks in the loop.

## Not done
- A bound from `HAVING` before a median. It needs the condition's inverse for each group, and is about 4% of `main`.
- Loops for windows, and over the shared buffers of one band.
- Garbage collection and `stage` threads. The results of summaries add 10 bytes of garbage for each detection to 70.
- The cause of the 5% that [0.5.0 lost](cost-of-fixes.md), and the ratios to DuckDB and ClickHouse.
