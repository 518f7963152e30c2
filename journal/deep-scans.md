# The working set and the decoding of deep scans

## Problem
The scans of detections took about twice as long on 32 threads as on one ([deep-convoys.md](deep-convoys.md)). The guess was that a thread's batch, scratch vectors and
buffers, an estimated 10 MB, exceed its share of the cache, so that a smaller working set would gain much. **That guess was wrong, and the goal of three times the throughput was missed.**
The changes below gain 2 to 4% in the mix, and 3 to 7% in lone scans.

## Method
The plans of the 40 detection and join scans of `main` or `science` ran without a cluster, over 20 million cached, ordered detections. Each build had its own JVM, and they alternated chunk by chunk on one core of a
busy AMD EPYC, with AVX-512 and with `-XX:UseAVX=2`. Equal builds agreed within 2%, and all builds gave the same result digests. "Lone" is the total of 23 templates, one at a time. "Narrow" has 10 million detections, 50 for each object.

## The working set
An otherwise idle machine with 32 cores and only AVX2, and 60 million detections. Each thread ran its own 40 `main` scans on other chunks. Two rounds, in ns of thread time for each detection:

| rows in a batch | buffers of 8,192 and 16,384 rows | of 2,048 and 4,096 | none |
| --- | --- | --- | --- |
| 16,384 | 165, 163 | 155, 151 | 156, 150 |
| 8,192 | 153, 148 | 161, 160 | 151, 151 |
| 4,096 | 165, 166 | 166, 164 | 178, 155 |
| 2,048 | 201, 176 | 209, 187 | 226, 211 |

The first cell, which is the default, measured 154 to 183 in ten earlier rounds, so no cell is clearly better. One thread took 144 to 147 there, and 16 threads 142 to 143. The factor of two was therefore mostly a difference between
machines. On one thread of the busy machine, removing the buffers gained 0 to 5% on `main` and lost 7 to 10% on `science`. The `main` scans allocate 16 to 23 bytes for each detection.

In a cluster of one worker on the idle machine, the scan threads had 7% of the worker's samples outside the passes: scheduling 2.1, flushing 1.7, planning segments 1.4 and compiling pipelines 0.6. None of that was changed.

## What was kept
| change | time |
| --- | --- |
| Ranges of 40 or more selected rows are copied, not compressed or gathered (`SelectedRanges`) | `main` +0.8% and `science` -1.8% with AVX2, within the noise; kept since the copy takes 2.6% of the samples, and gathers and row lists took 4 |
| Lookups through code bitmaps (`CodeMasks`), together with the first row | `main` -2%, `science` -1 to -3%, lone -5% |
| Unary codes as positions of set bits, whose differences a vector loop takes | a compressed REAL: 1.05 to 0.91 ns |
| Sparse flags four runs at a time, and a vector loop for long runs | `flags`: 0.71 to 0.59 ns |
| Isolated NULLs without a branch on the header's length | with the two rows above: lone -1% |
| Whole pages of deltas decoded into the vector | `detection_id`: 2.15 to 2.00 ns; lone -1% |
| Finding a row's page by division, and copying whole words of validity bits | narrow lone -1% |

Without the last row, `science` took 4% less with AVX2, lone scans 7% less, narrow lone scans 3% less, and the narrow mix as long as before. Against 295433e3 on its own files, that build took:

| `main` | `science` | lone | narrow lone |
| --- | --- | --- | --- |
| 0.76 | 0.83 | 0.99 | **1.06**, where the limit is 1.05 |

**Code bitmaps.** A light curve's visits are [stored](child-encoding.md) as a bitmap over the dictionary. A condition on the visit or the time is evaluated for the entries, and one `Long.compress` then yields up to 64 rows.
Values are looked up by compressing the table, if the bitmap is dense enough. Neither decodes a code.

**Boxed vectors.** On the idle machine `science` took 550 ns and allocated 297 bytes for each detection, instead of about 50. With AVX2 that recurred in two of seven JVMs on the other, and in none of six after the fix.
`-XX:+LogCompilation` showed "low call site frequency": `ValueKernels.loadValues` called a helper in its branch for floats. If that branch was rare while the method was profiled, the call stays, and
allocates each vector for the life of the process. The branch now calls only Vector API methods, which are always inlined. That log had no other such call. `Logarithm.computeNormal`, `ProductPieceAdder.addDigits`,
`SumKernels.splitProducts` and `PrefixKernels.computePrefixes` are near the [limit of 18,000 nodes](aggregation-speed.md), so they must not grow.

## All cores
32 threads on an otherwise idle machine with only AVX2, and 30 million detections. Three alternating JVMs of each build, in ns for each detection. DuckDB verified one list of each set on a cluster of the second build.

| | `main` | `science` | bytes that `science` allocates for each detection |
| --- | --- | --- | --- |
| 55616e29, before | 151, 155, 136 | 429, 394, 290 | 286, 285, 42 |
| a91d9df9 | 148, 128, 139 | 300, 271, 287 | 43, 43, 44 |

Only the removal of the boxing exceeds the noise. The first three JVMs waited for the host's processors.

## Tried without gain
These were never committed.

| attempt | time |
| --- | --- |
| Buffering as soon as the selection consists of ranges; also compacting then | 0 to -1%; +3% |
| Loading a scan's nodes and buffers in one loop before its step, to overlap their cache misses | 0% |
| Comparisons without a scalar tail | -2% with AVX-512, +2% with AVX2 |
| Combining planes and inserting NULLs in one loop; combining eight planes in one loop | 0% of those columns with AVX-512, +5% with AVX2 |
| Touching a page every 64 to 4,096 bytes before copying it | +3 to +20% of a REAL column |
| Files written in blocks of 2 MB, so that the kernel maps huge pages | -1.5% |
| The parallel collector, no bounds checks in the Vector API, no safepoints in loops, other unrolling limits and object alignments | -4 to +5%, in one or two runs each |

Conditions are still evaluated on whole batches. Restricting them to row ranges would save an estimated 0.3 to 0.6 ns, since a test takes 0.05 to 0.1. Minima and maxima of runs were not built either: all comparisons together are 5% of the profile.
