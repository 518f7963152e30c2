# Generated loops and the size of shared batches

## Problem
The cached mix was 3.9 times DuckDB against a goal of 10. Group assignment, exact sums and arithmetic were half of its profile, and
hand-written loops with row-wise states had been 2.3 to 3.0 times faster on eight scans. The plan was to generate such loops.
**That failed:** three designs were slower than the separate passes that they replaced. Generated arithmetic gained 3.5%.
Larger batches gained 22% on one thread, but lost on 32 and were removed.

## Method
One thread ran whole plans over the chunk files of 20 million detections and 40,000 visits (or every second or third chunk), on an
AMD EPYC with AVX-512 and a load of 10 to 60 on 32 cores. One build measured from 215 to 440 ns per row within minutes. So the
variants ran in separate JVMs, pinned to one core, with a barrier before each round, and the figure is thread processor time. Ratios
then repeat within 1% over three or four rounds. All variants gave the same digest of all results. Unless stated, the list has one
scan of each of 62 detection and join templates. The neighbors' load on the shared cache may overstate the cache effects below.

## Row-wise aggregation
Vector kernels converted blocks of 512 rows to fixed-point words: one or two 50-bit digits for each argument, on a scale fitted to
a sample, their exact products, and 12-bit counters. Values outside the scale took a scalar exact path. A group's words were
adjacent, and moved to the accumulators before they could overflow.

| loop that updates the groups | commit | result |
| --- | --- | --- |
| Generated: iterates the selection's bits, looks up the group, adds all words | 4a40673 | 80 scans about 15% slower (not pinned); the affected scans up to 1.9 times |
| Generated, over group IDs, loading four IDs before any store | 1b7cd15 | 80 scans 9 to 11% slower |
| Transposed words, and one 256-bit addition for each four | 6fc1747 | 80 science scans 8 to 10% slower; with blocks of 256 rows, 9 to 12% on the usual list |

In isolation, with 200 groups, in ns per row:

| words | a pass for each word | first loop | second loop, with a row list | second loop, all rows |
| --- | --- | --- | --- | --- |
| 1 | 0.4-0.8 | 2.7 | 1.0 | 0.6 |
| 3 | three times that | 4.6 | 2.5 | 1.4 |
| 8 | eight times that | 8.0 | 3.9 | 2.8 |

The wrong guess was that a further word costs half a cycle. It costs about 0.25 ns, so one loop wins only from about four words on, and
there the existing counting sort and vector reduction are cheaper still. Loading the IDs ahead took three words from 2.3 to 1.4 ns,
and a histogram loop in C took 0.94 ns. Both suggest that loads wait for earlier store addresses on this virtual machine; we could not
confirm it, and other processors may rank the designs differently. The vector update took 0.8 ns as a prototype but 2.4 with
the row list and the overflow test, plus 0.7 for transposing. A loop that also evaluates the query's expressions was not built.

## What was kept
| change, by itself | time |
| --- | --- |
| Batches of 131,072 rows instead of 16,384 | -22% |
| Fused arithmetic | -3.5% |
| Prefetching tables of up to 1 MB instead of 256 kB | -2.5% |
| Compacting selected rows by vector compression from one row in 16 (8 for doubles) | -0.7% |

**Batches.** Methods that do almost nothing, such as a constructor, took about 500 ns for each call: between two batches the other
queries evict a query's nodes, tables and states. Batches of 262,144 rows gained nothing more. e2680a8 enlarged the batches of six or more queries.

**That was wrong for a whole worker**, presumably because one pinned thread had far more of the shared cache than each of 32 has.
On an otherwise idle machine with 32 cores, 80 `science-held-out` scans of 100 million detections took:

| rows in a batch | seconds | processor seconds |
| --- | --- | --- |
| 16,384 (kept) | 1.69, 1.78, 1.73 | 45, 47, 46 |
| 32,768 | 1.92, 1.87 | 47, 50 |
| 65,536 | 2.01 | 55 |
| 131,072 (another machine of the same type) | 4.4, 3.0, 3.1 | 82, 77, 79 |

This is the one decision for which the held-out templates were used. Workers with few cores were not compared.

**Arithmetic.** A tree of cheap DOUBLE functions becomes one scalar loop, built with the ClassFile API, which the JIT compiler vectorizes.
Unlike Vector API code, it is not hundreds of times slower until then. A product of two REAL columns takes 0.12 ns, and six steps with a
division 0.26. A loop loses 30 to 50 ms before it reaches that speed, and all loops of the list took 1.5 s of 41 s of compilation.
Constants are parameters, and a graph is fused only after 65,536 rows. The kernels of single functions come from the same generator.

## Tried without gain
The first four are in aea75a3, and were removed in eeaab53.

| attempt | time |
| --- | --- |
| Aligning per-object limbs with the data, and trying one digit for floats | 0% |
| Vector prefix sums for runs of under 24 rows | +1.7% |
| Compacting the rows of a selective FILTER | -0.8%, too little for its code |
| Precomputing whole expressions of a replicated table | +0.7% |
| Two limbs in one scatter pass, with code order by blocks of 2,048 rows | +0.7% |
| Other thresholds for sorting, compaction and sharing; blocks of 512 for sums | within 1% |

## Sharing
On a local cluster with a 4-core worker and the same data, 80 science scans took 11.9, 11.0 and 11.0 s of processor time on all nodes
together, and 21.2, 16.3 and 15.0 s one at a time: 56, 67 and 73%, against a goal of 60%. The first pair probably still includes compilation. Group IDs,
orderings and partial sums are still not shared, since each scan has its own filter and bins.

## Roofline
The budget in [executor.md](executor.md), 55 ns per detection row, assumed 0.5 ns for a grouped sum. With its estimated counts and the
loops measured here:

| work for each row, 80 scans | count | ns each | ns |
| --- | --- | --- | --- |
| copying and decoding | | | 10 |
| comparisons | 60 | 0.1 | 6 |
| fused arithmetic loops | 25 | 0.25 | 6 |
| parent and visit values | 15 | 0.45 | 7 |
| group IDs and sums: two indexed passes and three vector passes, at 45% selectivity | 80 | 1.3 | 47 |
| object and neighbor scans | | | 12 |

That estimate is about 90 ns for the default templates. The profile is flat: no loop exceeds 7%, and the largest are lookups of
visit columns, compaction, arithmetic and comparisons.

## Strings and object top-N
String functions work on UTF-8 bytes. Integers below 4,096 become codes of a fixed dictionary, and equal adjacent integers share an entry,
so later functions run once for each entry. Processor time in ms through TAP, against DuckDB's native tables, both on 4 cores:

| query over 20 million rows | Skyshard | DuckDB |
| --- | --- | --- |
| GROUP BY band concatenated with detector | 670-1,630 | 2,200 |
| GROUP BY a substring of the parent ID | 610 | 1,960 |
| REPLACE in a REAL as text, for one band | 1,630 | 1,570 |
| LIKE on a unique ID as text | 2,190 | 1,140 |
| MAX of UPPER of band concatenated with visit ID | 3,680 | 2,200 |

Top-N over 2 million objects takes 56 to 92 ms against 22 to 72, with similar processor time. It runs in the interactive lane, where over half
of the time is page reads and the threshold filter itself is under 2%, so the operator was left alone.
