# The shared scan: batches, passes and joins

**Problem.** Queries on a parent table, on its child, and on their joins with each other and with replicated tables all
run over the same slice. A hash join for each query would repeat the probe 24 times for every detection and cut the
queries off from the shared expression graph. The method and units are those of [executor.md](executor.md).

## Joins as views
A join that finds at most one right row for each left row does not change the left table's row numbering. It can then be a
condition and some columns in the left table's graph:

| Right input | Finding the row | Its columns |
| --- | --- | --- |
| the parent table, on its ID | the stored child offsets; no key is read | filled run by run |
| a replicated table, on a unique integer key | a subtraction if the keys are consecutive, else an array or a hash table, built once for each node | gathered, once for all queries |
| one row without a key (a scalar subquery) | | constants |

INNER and SEMI add the match to the query's condition, ANTI adds its complement, and LEFT wraps each right column in a CASE.
Every other join runs through the hash join, in passes over the slice: builds on the parent first, then one main pass that
all queries share, then the probes of builds on a child.

| Variant | Time of the mix |
| --- | --- |
| every join through the hash join | +115% |
| expressions of parent columns computed on child rows instead of the parent's | +9% |
| parent values filled by runs instead of gathered | -2.5% |

A parent expression that can fail is not moved to the parent's rows, since it would then fail for parents that the join
never reaches.

## Filters on the replicated table
1. Gathering each column and filtering the child rows. A gather costs 0.4-0.5 ns in isolation, scalar or vector alike, but 2 ns in the
   mix, where the other queries evict the table.
2. Evaluating the filter once into a bitmap, and testing one bit for each row (0.6-0.8 ns). I expected a clear gain. A lone
   query gained 12-31%, but the mix gained nothing, because nine bit tests replaced four shared gathers. With 2 million
   visits and only 10 million detections, seven such queries were 9% slower, preparation included.
3. Transposing the bitmaps of up to 32 queries into one integer for each visit: one gather, then a 0.06 ns test for each
   query. The mix gained 0-3% in two runs. It is used up to 131,072 rows, and 2 above that.

Stages that are restricted to IDs or regions keep 1, so that a light curve does not pay for a pass over the table.

## Batch size
The wrong guess was that a batch must fit the 1 MB L2 cache. The columns and state of 40 queries do not fit it at any
useful size, so what matters is how often each query's own state (graph nodes, group tables, sums) is fetched again. Column
arrays are read sequentially, and are prefetched wherever they are. Sizes alternated slice by slice in one thread:

| Rows | 1,024 | 2,048 | 4,096 | 8,192 | 16,384 | 32,768 |
| --- | --- | --- | --- | --- | --- | --- |
| time against 4,096, range over five runs | +33 to +40% | +7 to +9% | | -2 to -4% | -7 to -11% | -11 to -17% |

Lone queries were within 5% of each other up to 16,384 rows, and 4-6% slower at 32,768. We use 16,384. A very wide query
lowers the size for its pass, so that one thread's vectors stay within about 32 MB. All of this was measured on one thread
beside other work; with every core scanning, memory bandwidth could favor a smaller size.

Running queries that read the same columns one after another gained 3% (measured by sorting them by template).

## Random accesses
The top of the profile was loops such as `limb[group[i]] += digit[i]`, at over 1 ns for each element. Removing the carry
branch from that loop gained nothing, and neither did fewer instructions in the loop that masks NULLs: the time was cache
misses, because each query finds its tables evicted by the other 39. Reading one element of every cache line of a table in
order, just before the random accesses, gained 4-8% in three runs. It applies to sums, counts, maxima, group lookups and
visit columns of up to 256 KB, when there are at least as many accesses as lines.

## Processors without AVX-512
Measured with `-XX:UseAVX=2` on the same machine, each against the row before it:

| Change | Time of the mix |
| --- | --- |
| no `abs` or maximum reduction of long lanes, which boxed their vectors (allocation 157 to 114 bytes per row) | -1.5% |
| bounds of magnitudes from the high 32 bits, in int lanes | -1.5% |
| a kernel for runs of values that need two limbs instead of three | -3.5% |
| bitmap to row indexes by the Vector API's `compress` (it boxes there; not kept) | +5% |
| the same by a table of 256 index vectors | -2.5% |

With AVX-512 the first three together gained 1.5%.

## Later changes
[compact-batches.md](compact-batches.md) covers selective queries, and the bytes that replaced the integers of option 3.
[file-encoding.md](file-encoding.md) covers reading single rows of a column.
