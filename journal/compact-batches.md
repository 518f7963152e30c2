# Compact batches, and the limits of the shared scan

**Problem.** With 40 scans of the detection table on one thread, reading, decoding, expressions and selections took about
105 of 260 ns per row. The aim was to halve them. It was not reached: this entry records what was tried, and why most of it
gained little in the mix.

## Method
One thread runs the chunk stages of a list of queries over real files (1 million objects, 50 million detections, 20,000 visits,
cached), with `-XX:UseAVX=2`. Two builds warm up in separate JVMs, and then run at once on the same core, so that they see
the same interference; the figures are thread CPU time. The machine (Zen 5) had a load of 40 to 80 on 32 virtual cores, and
one build took from 170 to 300 ns per row. Treat differences under 3% as zero. There are three lists:

| List | Queries |
| --- | --- |
| default | the 40 detection and join scans of the benchmark's mix |
| varied | 28 other scans with the same kinds of filters and aggregates |
| functions | 32 scans that each use a different function or join |

Four JVMs on four cores had not finished compiling after 18 s, so the figures are from pairs, except those for the 25% threshold and
for batches of 4,096 and 8,192 rows. The sampling profiler often charged an
inlined loop to a neighboring small method. Timers around each node of the graph gave the reliable breakdown.

## Result
Before and after all changes of this entry, [scalar-kernels.md](scalar-kernels.md) and [file-encoding.md](file-encoding.md), in ns per row. The
totals include changes to aggregation that were made at the same time.

| List | Storage | Expressions, kernels, scan | Total | Bytes allocated per row |
| --- | --- | --- | --- | --- |
| default | 38 to 31 | 68 to 72 | 259 to 222 | 88 to 26 |
| default and varied | 43 to 36 | 133 to 139 | 418 to 360 | 101 to 34 |
| functions, without the three slowest | 46 to 33 | 217 to 143 | 411 to 306 | 69 to 27 |

The second column now includes gathers that the aggregates used to do.

## Compact batches
A query that keeps 15% of a batch computed its expressions for all rows, since gathering and scattering around each cheap
operation costs more. It now has a second graph, a copy of its nodes whose leaves gather the selected rows once. The
consumer receives a short batch in which every row is selected. Copying the graph kept CASE, errors and buffer release in one
implementation. A node that the shared graph computes for all rows anyway, or whose compact requests add up to a whole batch, is
gathered from there.

| Variant | Default list | Varied list | Alone |
| --- | --- | --- | --- |
| no compact batches, against the finished version | +3% | 0% | +14 to +52% with a logarithm on a sixth of the rows (with the fused kernels removed too) |
| compact below 25% instead of 50% | 0% | 0% | |
| compact for every consumer, not only clustered ones | 0% | | |

I expected 15% in the mix. Arithmetic, casts and expanding parent values fell by about 17 ns, but gathers rose by 11, and the
extra nodes and row lists by the rest. A gather of 20% of a column touches all its cache lines: it costs 0.4 ns per value in
isolation, and 1.3 in the mix.

## What did not work
| Idea | In isolation | In the mix |
| --- | --- | --- |
| Compressing vectors by a permutation table instead of gathering | 0.25-0.4 ns per batch row, against 0.11-0.15 at 20% selected | 10 ns slower |
| Gather loops without the test for row -1 | equal | -2% and 0% |
| The Vector API's gather | 30% slower | |
| Parent values by runs of the compact batch instead of gathered | | 0%; kept because it needs less code |
| Running all tests of a column as soon as it is decoded | | tests -1.5 ns, total 0% |
| Loading a query's nodes in one sweep before it runs | | -1%, -1.6% and -3%; not kept |
| The parallel collector, for its cheaper write barrier | | -2% |
| Batches of 2,048, 4,096 and 8,192 rows | | +31%, +21% and +6% |
| Batches of 32,768 rows | | -7% on one thread; not adopted: on 32 Zen 3 threads, 80 scans took 182-193 s of CPU against 162-188 |

Generated loops were not built. The passes that they would remove cost about 4 ns after the changes above, and each new loop
would start in the bytecode interpreter.

## The limit
The default list makes an estimated 250 passes over a vector for each batch. One pass over 16,384 floats costs 0.06-0.1 ns per row from the L2
cache, even as a plain copy, and two to three times that in the mix. Smaller batches did not make the passes faster. Visiting
nodes and operators costs a further tenth of the total, which only larger batches reduce. Reading takes 7-10 ns per row for the
copy from memory and 3-4 for the checksum. No item above 5% remains outside aggregation.

## Smaller changes
| Change | Effect by itself |
| --- | --- |
| Row lists from bitmaps with a nested loop, under AVX2 | 0.17 to 0.105 ns per row, in isolation |
| Integer ranges by a signed comparison; small dictionaries by a shift into the sign | 0.05-0.10 ns per row, in isolation; not compared side by side |
| Parent conditions expanded from the changes in their bits | 0.2 ns less in the mix |
| The row sets of a replicated table in bytes for 8 queries, not integers for 32 | 0% at 20,000 rows; it extends packing from 131,072 to 524,288 rows, which was not timed |
| Views above operators take their arrays from one pool for each thread | memory only: they had one for each query and thread |
| A graph returns its arrays to the pool when the set of queries changes | about 5 bytes less allocation per row, with 240 scans passing through a worker |
| One column builder for both integer widths, and one for both floating-point widths | 1.2-1.9 against 1.4-2.6 ns for each single append, within the noise |
