# The expression executor

**Problem.** The survey day runs 80 queries on the same rows, and 40 of them read the detection table, which has 50 times
the rows of the object table. An engine that runs each query by itself can share reads at best. In a prototype on one core,
80 filter and aggregate queries cost 26-32 ns per detection row and query in DuckDB, whether or not the columns had been
decoded once beforehand, and 17-24 in ClickHouse; one shared expression graph in Java cost 6-7 with decoding. So the
executor is our own. This entry covers expressions; [shared-scan.md](shared-scan.md) covers batches and joins, and
[scalar-kernels.md](scalar-kernels.md) the functions.

## Method
One thread runs the chunk stages of the benchmark's 80-scan mix over real chunk files: 200,000 objects, 9.9 million
detections, 20,000 visits, in the page cache. The unit is **ns per detection row for all 80 queries together**. The
machine (32 virtual Zen 5 cores) had a load of 25 to 60, and one build measured anywhere from 126 to 570 ns within an hour.

Comparing separate processes was useless: two equal builds differed by 10%, and one wrong conclusion (that batch size does
not matter) came from it. What worked was to pin the scan threads of all variants to *one* core, start each round at a
barrier, and read thread CPU time, so that the variants see the same interference. Ratios then repeat within about 2%.
Unless stated, each figure is such a ratio over four or five rounds of one run; treat those under 2% as zero.

## Budget
| Work for each detection row, all queries | Count | Least cost | ns |
| --- | --- | --- | --- |
| copy and decode 56 stored bytes | 1 | 13 GB/s, plus unpacking | 10 |
| comparisons to bitmaps | 60 | 0.05-0.1 | 4 |
| arithmetic passes | 60 | 0.12 | 7 |
| parent and visit values | 15 | 0.1-0.4 | 4 |
| group IDs and exact sums, at 45% selectivity | 80 | 0.5 | 18 |
| the 40 object and neighbor queries | 40 | 15 / 50 | 12 |

The counts are estimates from the templates and the costs come from loops in isolation, which gives about 55 ns. The first
working version measured 226 ns in its best round. Expressions and the scan are now about a quarter of the profile,
decoding an eighth, and grouping and aggregation over half.

## Design
- **One hash-consed graph for each table and thread.** A node is identified by its operation and the identity of its
  arguments, so no expression tree is ever compared or hashed deeply. The graph is rebuilt when the set of queries changes.
  Compiling and running a one-row lookup takes 19 us, of which the executor's share is about 4.
- **NULL is NaN** in floating-point vectors, so arithmetic needs no bitmap and domain errors need no test.
- **Two-valued conditions.** "Is TRUE" and "is FALSE" are compiled separately, and NOT swaps them. A filter therefore never
  computes a NULL bitmap, and three-valued logic costs nothing unless a BOOLEAN is selected.
- **One kernel for each function, over whole vectors.** When few rows are needed, the node gathers its arguments, runs the
  same kernel and scatters the result. The alternative, a second kernel that takes a row list, would double the kernels.
- **Errors only for rows that reach an expression.** Evaluating all rows is much faster, but meets rows that a WHERE
  excluded. A node that can fail tries all rows anyway; if that throws, it repeats the work on the needed rows alone, and
  only an error there counts. Bit-width analysis proves most integer arithmetic safe.
- **Recycled buffers.** A node's array returns to a stack after the last query that uses it, so the next query writes to
  memory that is still cached. The price is that a vector no longer identifies a column; operators share by column key.

## What each decision gains
Each row turns off one mechanism in the finished executor.

| Variant | Time of the mix |
| --- | --- |
| no sharing of subexpressions between queries (decoding still shared) | +12% |
| every node keeps its own buffer | +6% |
| always gather the selected rows | +14% |
| always evaluate all rows | 0% |
| REAL compared as DOUBLE | 0% |
| no inversion of monotone functions | +1% |

Sharing expressions gains less than the prototype suggested, because fresh constants make most predicates distinct, and a
vector pass is so cheap next to an exact sum. Selective evaluation gains nothing on this mix, whose functions are all
cheap; it stays because errors need it and because `ATAN2` or a string function costs 200 times a multiplication. Comparing
in float gains nothing in the mix since the widened column exists anyway, but halves the comparison for a lone query
(0.05 against 0.10 ns, plus 0.11 for the cast). Inverting `31.4 - 2.5 * LOG10(flux) < c` takes that cut from about 1.1 ns to
0.06; the mix has it only on object rows.

Changes made later, each against the version before it:

| Change | Time of the mix |
| --- | --- |
| bitmap to row indexes with the compress instruction (0.10 against 0.36 ns at 50% selected; slower below 8%) | -2.5% |
| pooling bitmaps and selections too, and one selection for all queries | -3% |
| a flat comparison loop that stores the word after every vector (0.10 against 0.14 ns for doubles) | -0.5% |
| `FLOOR(x * c)` and `FLOOR(x / c)` in one pass | -3% |

## Generated code
Not built. A fused `FLOOR(CAST(x) / c)` takes 0.17 ns against 0.36 for three passes, and 0.27-0.31 for three passes in
place. The mix has about 45 such avoidable passes, so generating code could gain about 5 ns, or 3%, and the one fused
histogram kernel above took about that much. Generated loops would also each start in the bytecode interpreter.

## The JIT compiler
- Vector API code is up to 700 times slower until C2 has compiled it (the logarithm: 550 ns against 0.76). A new worker
  spends about 10 s of scan time on its first pass. Lower compilation thresholds changed nothing, since the queue is the
  limit; six compiler threads instead of two or three gained 10-28% of that pass. Disabling tiered compilation was worse.
- A one-line helper that returned a vector was not inlined into the large logarithm loop, so every vector was boxed:
  6.8 ns against 0.76. An allocation profile filtered on `jdk.incubator.vector` finds such cases. Run it with
  `-XX:UseAVX=2` too, where some operations have no instruction.
- Turning off the Vector API's bounds checks gained nothing.
