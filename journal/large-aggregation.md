# Aggregation into many groups

## Method
This method also holds for [dimension-joins.md](dimension-joins.md) and [distributed-windows.md](distributed-windows.md). The queries
are in `benchmark/tools/shapes.sql`. They ran alone through TAP on 50 million cached detections and 20,000 visits, on two workers of
three cores. DuckDB 1.5.1 had six threads and native tables, and its answers were compared to a relative 2e-4. Figures are processor
seconds of the workers and the coordinator: one run of a query over 1.5 s, and the median of several otherwise.

The 32-core machine had a load average of 10 to 90, and most versions were measured once, in sequence. Compilation is included where it had
not finished. **Differences below a factor of 1.5 mean nothing here.** `benchmark/tools/time_shapes.py` times the same queries.

## Problem
GROUP BY visit and detector, with 3.7 million groups, cost 11 times DuckDB's processor time. No thread saw a key often enough to reduce
anything, so each row of 16 bytes became serialized states. Writing, copying and merging those took about two thirds of the samples.
COUNT(DISTINCT) has no states, and spent 77% in hash tables far larger than the cache. Partitions were counted by worker, not by core.

## Options
| design | outcome |
| --- | --- |
| Fixed-width states | Not built. An exact sum has no fixed width without bounds on its values, and a state of one row is at best as small as the row. Every accumulator would have been written twice. |
| The planner omits the partial aggregate | Only for percentiles, which retain every value. Group estimates are products of distinct counts, so correlated keys would shuffle a whole table for a small result. |
| The operator decides at run time, and sends rows | Chosen. After 32,768 groups, the count of repeated keys predicts the total. |

Sending every row would put all rows of a dominant key, such as NULL, on one thread. A sample finds such keys, and they are still
aggregated. The consumer divides its rows into 128 parts, and feeds each to the ordinary accumulators.

| version | `visit_detector` | `count_distinct` | `distinct_visits` |
| --- | --- | --- | --- |
| Before | 81.5 | 18.2 | 12.6 |
| Rows, radix partitions, a partition for each core (f7fc327; not measured separately) | 17.0 | 7.7 | 5.5 |
| Tables sized from the previous part, vectorized hashing, smaller buffers (6d4d1b9) | 12.9 | 5.5 | 4.7 |
| Two alternating runs: before | 79, 93 | 28, 25 | 14.0, 14.6 |
| Two alternating runs: 45ef001 | 17.3, 17.8 | 7.4, 6.7 | 4.9, 4.7 |
| DuckDB | 7.6 | 3.5 | 4.4 |

The first two still cost about twice DuckDB's time. Each row is hashed three times, partitioned twice, and passes through a file; DuckDB
has no exchange. No method has more than 11% of the samples of `visit_detector`.

## The fuzzer's queries at size
Of 416 short generated queries on 1 million objects and 3 million detections, 55 took over 30 ms longer than DuckDB. Most of the worst
hashed millions of rows on one thread, because the input was below 64 MB. The planner now also counts groups and build rows (9ff6c41).

| shape | elapsed seconds before | after | DuckDB |
| --- | --- | --- | --- |
| INTERSECT of 3 million and 1 million rows | 1.42 | 0.37 | 0.08 |
| AVG(DISTINCT) of 3 million values | 0.70 | 0.13 | 0.06 |
| NOT IN under OR | 0.39 | 0.13 | 0.05 |
| EXCEPT with a tiny second input | 0.34 | 0.07 | 0.05 |

After 9ff6c41, 43 of the 55 were still that much slower, most by 2 to 5 times.

## Smaller slots, blocks and a smaller sample
These figures are the least processor milliseconds of at least four runs on a worker of 8 cores, with 30 million detections, at a load average of 30.
The changes of one row were not measured separately, and the two builds were not alternated.

| change | query | before | after |
| --- | --- | --- | --- |
| A slot is 4 bytes, with hash bits above the ID, instead of 16, so tables are emptier and still smaller. One probe finds or inserts. A partition reuses the previous one's arrays. Rows are partitioned in blocks of 1 MiB, not in batches. | `count_distinct` | 2,693 | 2,069 |
| | `visit_detector` | 5,893 | 4,703 |
| Strings are interned in batches, and one under 8 bytes is its own hash. | `name_group` | 5,477 | 3,020 |
| The radix sort continues with a string's next bytes instead of comparing whole values. | 2 million names with a common prefix | 7,318 | 2,187 |
| Grouping sets copy states instead of rows. | `cube_det` | 6,485 | 3,776 |
| An exchange carries a join's computed key instead of its operands. | `in_other` | 2,977 | 2,151 |

Every thread also serialized its sample of at least 32,768 groups before it sent rows. The sample is now just large enough to expect 200 repeated
keys at the break-even count. On 32 threads, that alone cut the exchange of `visit_detector` from 448 to 304 MB.

## One state for each worker
Each scan thread wrote its own states and its own top-N rows to every partial. At production size that is 300 workers x 32 threads x 66 partials,
or 630,000 copies: 16 GB for a histogram of 1,000 bins, and 630 million rows for a `TOP 1000`, of which one thread would read half or all.

- **Aggregates** are now merged in pairs while a partial is sealed. On 32 threads, `visit_keys` sends 19,800 states instead of 633,600. Merging stops
  when three quarters of a batch's groups are new, as in a sky map. Merging always (590408a) made `cube_det`, with 340,000 groups, take 820-990 ms instead of
  520-580: the last merges have one thread each. Before an exchange, a table is therefore merged only if that takes under a fifth of the partial's age; that rule has not been timed.
- **Top-N** operators share the N least prefixes of their first key for a whole task, so that N ln(rows / N) rows pass. Sharing each thread's own N-th
  row would have been simpler, but that bound never gets better than the best of one thread's partial. Ties are kept, since two tasks could otherwise each drop a row
  in favor of the other's lost one. `top_small` fell from 420-630 to 130-160 processor milliseconds, together with a better bound on the first batch.
