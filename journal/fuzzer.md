# The SQL fuzzer

## Problem
The first promise covers any SQL, and the planner has many rules that are valid only under a precondition. Written cases test
what their author thought of. A generator has two difficulties of its own: SQL leaves some answers open (ties, LIMIT), and two
right engines differ in the last bits of a sum or a logarithm, which `GROUP BY` or `FLOOR` can turn into any difference at all.

## Keeping answers determined
Each generated term carries a bound on its magnitude and a flag for exactness. The bound keeps integers from overflowing and
scales the tolerance. An inexact term is never a key, and is compared only with constants of many random digits; adding such a
constant before `FLOOR` makes it exact again. Windows that depend on row order get the relation's unique key as a tie-breaker.

For the outermost ORDER BY, the obvious way is to append every column to the sort keys. That would never test a top-N with ties.
The reference instead runs without LIMIT and returns its sort keys, and each row must match an unused row of its group of ties.

The generator was first run between DuckDB and PostgreSQL, before the planner existed. In 700 queries they agreed on all that
PostgreSQL accepts, which showed that a later disagreement would mean something.

## Minimizing
Shrinking SQL text needs a parser and produces mostly invalid queries. Here each random decision is a hash of its path in the
tree of generator calls, and alternative 0 is the simplest. The minimizer forces one subtree after another to 0; every candidate
is valid, and the rest of the query stays as it was.

## Does it find bugs?
The first 6,600 queries on a cluster all passed, which says as much about the fuzzer as about the engine. Four bugs were planted,
one at a time, each against the same 3,000 queries:

| planted bug | wrong answers | shortest minimized query |
| --- | --- | --- |
| Merging MIN and MAX keeps the last state | 76 | `SELECT MAX(ra) FROM object` |
| Merging sums drops the infinity flags | 18 | `SELECT SUM(ratio) FROM object` |
| A top-N rejects ties on its first key | 5 | `... ORDER BY c2, 2 LIMIT 3` |
| The overlap serves radii up to 2.5 times its width | 2 | a self-join at twice the overlap |

So a subtle fault shows in about one query of a thousand, and the 950 queries of the default run can miss it.

## What was weak
- A third of the answers were empty. Replacing such a query once brought that to about 15%.
- Tiny tables got only broadcast and gather plans, so the planner's size thresholds became a setting.
- On a cluster, queries hardly shared passes: 2 for each chunk visit, because the reference was the slow side. Releasing queries in
  bursts of 20 gave 5.5.
- The size estimate ruled out joins of large tables even on a unique key, so no join saw a slice of several batches.
- Line coverage over 9,000 queries was 96% of the executor and 86% of the planner. It showed that nothing reached correlation below
  a grouping or a join, or DISTINCT in a window; both were added.

## What it found
No wrong answer. It found that a median or DISTINCT aggregate was refused when one group exceeded memory. With a 100 kB budget that
looked artificial, but the same error then ended `MEDIAN(psf_flux) ... GROUP BY band` on 100 million rows with 1 GB heaps; such
groups now go to the external sort. It also found that a window frame must fit in memory, which is now true only of wide percentile and DISTINCT frames.

The false alarms were the fuzzer's own or matters of dialect:
- Greedy matching paired a row with a near-equal one. The text of the double 95070890 is also the text of the REAL 95070888.
- `ROLLUP (x, CAST(x AS DOUBLE))` on a DOUBLE column has two keys in DuckDB, and one in PostgreSQL and Skyshard. It is no longer generated.
- DuckDB 2.0.0 raised a few internal errors, and occasionally gives another answer with its optimizer off. A disagreement is therefore
  checked against that second answer before it counts.
- With correlation inside a derived table inside a subquery, DuckDB is wrong with or without its optimizer: it mostly loses the one
  row of an aggregate over no input. Six of 234,000 queries were reported as wrong answers for that, and PostgreSQL agreed with
  Skyshard on all six. The form is still generated, because it is where our own decorrelation is most likely to be wrong.
- The comparator indexes rows by the sum of their inexact values. The rounding of `SUM(ra) OVER ()` hid the differences of a distance
  in the next column, so each column is now weighted by its tolerance.
- Greedy pairing rejected a right answer of 66,208 rows, because equality within a tolerance is not transitive. A row without a free
  partner now searches for an augmenting path, which makes the pairing a maximum matching.

## Functions that DuckDB lacks
The reference collects a group or frame in a list and applies the function's definition in two passes, so `FILTER`, `DISTINCT` and `OVER` need no
further code. `ERF` is a series, and the periodogram is a join with its frequencies, for groups of at least 20 distinct times. These queries have their own
rounds and tables, so the queries of existing seeds are unchanged. `LOMB_SCARGLE_PERIOD` is not generated, because aliases of equal power leave it open.

The planner now refuses a distance minus an angle in another unit, which one of the first 2,000 queries of other sizes had. The generator passes
its `IN_UNIT` terms through `FLUX_TO_MAG(1, x)`, which keeps the value and has no unit.

Key and array queries counted as passed but not towards the minimum, which made that 38% of all queries. It is 50% again.
[thresholds.md](thresholds.md) covers the runs with lowered thresholds.

## Runs
The figures in docs/testing.md are those of `2df35d8`. The runs before it were:

| engine, commit | reference | seeds | queries | right (of which empty) | skipped | frame limit | wrong or failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| In process, `be9558a` | DuckDB | 300-314 | 12,000 | 11,999 (1,743) | 0 | 0 | 1 |
| Cluster, `40b08cc` | DuckDB | 302-303 | 1,600 | 1,600 (239) | 0 | 0 | 0 |
| In process, `8c4d2cf` | DuckDB | 17 each from 9000, 9100, 9200 and 9300 | 102,000 | 101,961 (15,237) | 32 | 7 | 0 |
| In process, `d17473b` | DuckDB | 17 each from 7000, 7100, 7200 and 7300 | 102,000 | 101,958 (15,582) | 36 | 6 | 0 |
| Cluster, `d17473b` | DuckDB | 7400-7403 | 4,000 | 4,000 (653) | 0 | 0 | 0 |
| Cluster, `b228cf0`, 49 workers killed | DuckDB | 4000-4010 | 11,000 | 10,997 (1,591) | 2 | 1 | 0 |
| In process, `b228cf0` | PostgreSQL 18 | 5004-5010 | 4,900 | 4,855 (796) | 45 | 0 | 0 |

The failure at `be9558a` was a query refused for the size of its plan; it passes at `40b08cc`. Three right answers at `8c4d2cf` and four at `d17473b` were reported as `WRONG_ANSWER`. For six of them, DuckDB disagrees
and PostgreSQL agrees. The seventh (seed 9205, query 274) was an error of the comparator at that commit: its 66,208 rows, sorted, equal DuckDB's to a
relative 1e-14. In each of those two runs, one more answer equals DuckDB's only without its optimizer. Four planted bugs were each
found within 3,000 queries.

## Queries larger than memory
`LargeQueryTest` has not been timed since.
One run of `8c4d2cf` on 102,389,239 detections, with four workers of three cores on a 32-core AMD EPYC machine at a load average
of about 80, and the files in memory:

| query | seconds |
| --- | --- |
| GROUP BY with 102 million groups | 61 |
| Sort of all rows, read as CSV | 64 |
| Three catalog-wide percentiles | 2.5 |
| MEDIAN by band | 2.6 |
| Two COUNT(DISTINCT) of 102 million values | 20 |
| Self-join of all rows | 16 |
| RANK() over all rows | 18 |
