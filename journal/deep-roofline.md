# The roofline and profile of the mix on long light curves

## Problem
The executor was tuned on 50 detections for each object. This entry records what the mix costs at 1,000, before any operator uses the
[stored order](child-order.md).

## Method
`benchmark/tools/measure_mix.py --by-class` and `--profile`, on 20,000 objects with 20 million detections from shared visits, loaded from Parquet files in
visit order. One worker had 4 cores of an AMD EPYC (2.6 GHz nominal, AVX-512), and the files were cached. DuckDB verified the last list of each mix.
Costs are the processor time of all nodes for one list, in ns for each detection. They include compilation and the coordinator.

**The machine was shared**, with a load of up to 42 on 32 cores. The same build measured 251 and 356 ns on the science templates (with 10 and 2 lists), so
the figures by class and component only rank the costs.

## The order by itself
A default cluster on 32 cores that ran nothing else, with 60 million such detections and the main templates, in three alternating runs. The difference is within the noise.

| | thousand scans per hour | ns for each detection |
| --- | --- | --- |
| 295433e3, input order | 346, 335, 317 | 273, 282, 313 |
| 504f7aee, `order_by: [band, mjd]` | 326, 344, 330 | 299, 287, 289 |

## Cost of each class
Each cell is together / one scan at a time, as the mean of two lists. "Input order" is 295433e3, and "ordered" has `order_by: [band, mjd]`.

| class | scans | main, input order | main, ordered | science, input order | science, ordered | bytes read (main, ordered) |
| --- | --- | --- | --- | --- | --- | --- |
| object | 32 | 75 / 76 | 44 / 65 | 35 / 50 | 49 / 67 | 0 / 0 |
| neighbor | 8 | 12 / 17 | 10 / 15 | 11 / 16 | 9 / 13 | 0 / 0 |
| detection | 16 | 69 / 116 | 69 / 124 | 93 / 152 | 113 / 162 | 51 / 204 |
| join | 24 | 94 / 166 | 83 / 147 | 120 / 171 | 123 / 176 | 45 / 183 |
| of these, with `visit` | 9 | 32 / 60 | 37 / 50 | 58 / 85 | 66 / 84 | 24 / 59 |
| detection and join | 40 | 134 / 218 | 138 / 228 | 234 / 345 | 242 / 360 | 56 / 387 |
| the mix, together | 80 | 257 | 231 | 326 | 356 | 58 |

The 40 scans of detections cost 61 to 68% together of what they cost alone. The other 40 read under a byte for each detection, and still take about 27 ms each:
that is the fixed cost of a query and of compilation, which a larger catalog dilutes.

## Roofline
An estimate for the main templates. The unit costs and today's counts are those of [fused-loops.md](fused-loops.md); the reduced counts are assumptions.

| work for each detection, 80 scans | today's design, ns | with runs and codes, ns | assumption |
| --- | --- | --- | --- |
| copying and decoding | 10 | 6 | 56 bytes, read once at 10 GB/s |
| comparisons | 6 | 4 | a third of 60 select ranges |
| arithmetic | 6 | 6 | |
| parent and visit values | 7 | 2 | 5 of 15 gathers remain |
| group IDs and sums | 47 | 29 | half of 80 sums cover runs, at 0.3 ns and not 1.3 |
| object and neighbor scans | 1 | 1 | 20 times fewer objects for each detection |
| total | 77, or 200 cycles | 48, or 125 cycles | |

The scans of detections measure 138 ns, or 360 cycles: 1.8 and 2.9 times these bounds. A threefold gain therefore needs more than runs and codes;
scans must also share group IDs and sums.

A pass reads the 55 stored bytes of each detection once. `ra` and `dec` take 16 and the eight REAL columns 32, all unencoded. `visit_id`, `band` and `mjd` take
3.4 together, `detection_id` 1.8, and `detector` and `flags` 1.9 (in input order). At 800 MiB/s, 55 bytes take 66 ns, so one such disk feeds two cores at today's cost.
At an assumed 50 GB/s of memory bandwidth for 32 cores, one transfer of them takes 35 ns of each core's time, which is close to the second bound.

## Profile
Percent of the worker's JFR samples in ten lists on the ordered release, by the innermost component on the stack. Shared kernels count for their caller.

| component | main (2,175 samples) | science (3,003) |
| --- | --- | --- |
| expressions and filters | 29 | 30 |
| storage: copying and decoding | 20 | 12 |
| accumulators and exact sums | 17 | 18 |
| group assignment and aggregate operators | 12 | 9 |
| aggregate inputs: masking, gathering and sorting segments | 9 | 18 |
| sorts, windows and clustered groups | 3 | 8 |
| scheduling, exchange and the rest | 10 | 5 |

| method | main | science |
| --- | --- | --- |
| `GatherKernels.gather` | 3.7 | 11.0 |
| `KernelNode.compute`, with the generated loops | 5.1 | 4.8 |
| `LoadedRanges.copyBytes` | 5.7 | 3.3 |
| `CompressKernels.compressWords` | 4.1 | 4.0 |
| `ValueKernels.maskValues` | 3.5 | 2.5 |
| `BitmapKernels.testRange` | 3.7 | 2.1 |
| `DenseGroupCache.loadGroups` | 4.1 | 1.3 |
| `RowSumAdder.scatterDigits` | 2.9 | 1.3 |

The profile is flat. Four of these methods only move values (gather, copy, compress and mask), and take 17% and 21%.
