# Queries that took quadratic time

## Problem
The grammar fuzzer compares answers on a few hundred rows, so it sees neither a quadratic plan nor a spelling that its
grammar lacks. About 430 individually written queries ran on a cluster (4 workers, 3 cores and a 1 GB heap each, 1,080 chunks,
200,000 objects, 9.9 million detections) and on DuckDB. The machine was shared and heavily loaded, and each time below
is one run, so only the orders of magnitude count.

| Query | Before, s | After, s | Change |
| --- | --- | --- | --- |
| Self-join on `BETWEEN` in both coordinates | over 25 | 0.5 | Interval index |
| Class equality and a declination band | 14.9 | 0.4 | Interval index within each key |
| `ABS(d.mjd - v.mjd) < 0.001` | 9.3 | 0.5 | Interval index |
| `EXISTS` with an inequality only | 6.4 | 0.5 | Interval index, and short prefixes of the candidates first |
| Distance divided by the combined position error | over 25 | 0.2 | Solve for the distance, with bounds from statistics |
| `OR` of two radii; `ROUND(distance) <= 5`; circle within circle | over 25 | 0.2 to 0.5 | The same |
| Join on a polygon that varies by row | over 25 | 3.7 | Enclosing circle, with the radius on the probe side |
| Moving median of 10,001 rows; running median and distinct count | over 25 | 2.0 | Fenwick tree over ranks |
| `RANK() <= 10` over all detections | 6.6 | 0.2 | Apply the limit in each slice |
| Two-column `NOT IN` with one nullable column | 8.0 | 0.9 | Hash on the other column |
| `TOP 5` of a product | over 25 | 0.1 | Limit both inputs |

## Choices
- **Interval index.** A point index serves `b.x BETWEEN a.lo AND a.hi` only if `b` is the build side. Sorting by the
  lower bound, with a running maximum of the upper bound, serves both orientations and interval overlap with one
  structure. One very long interval degrades it to a one-sided search; an interval tree would not, but was not built.
  The index only narrows the candidates. The whole condition is still evaluated, so converting integers to DOUBLE is safe.
- **Failing conditions.** Keeping all integer arithmetic above joins would slow common filters such as `flags / 2 = 1`.
  A condition stays above only if the column statistics cannot exclude an overflow.

## Wrong answers that the fuzzer had missed
- Calcite binds `&` more tightly than `+`, so `flags & 1 + 2` was `(flags & 1) + 2`.
- `FLOOR` of an integer was an integer, so `FLOOR(tract / 180) / 4` truncated; ADQL and DuckDB give a DOUBLE. `SIGN` of a
  DOUBLE had the opposite difference from DuckDB.
- A `BOX` side above 180 degrees wrapped around in the tangent plane and gave a smaller box. A constant one is now refused.
- `SELECT *` with `USING` listed the common columns first, as the SQL standard does. DuckDB, which defines the reference
  answers, keeps the left table's order, and now so do we.

## Disjunctions and nearest matches
On 10 million objects and 11 million detections, with four workers of three cores on a loaded machine; one warm run each.

| Query | Before, s | After, s |
| --- | --- | --- |
| Object-detection join on `id = id OR ra = ra` | over 15 | 1.4 |
| `LEFT JOIN` on two equalities | over 15 | 1.7 |
| Nearest object without a radius, for 100 uploaded rows | four runs did not end in 300 | 0.5 |
| The same for 10,000 and 1,000,000 rows, equal to astropy's `match_to_catalog_sky` | | 0.7 and 4.3 |
| Nearest neighbor of each of 163,590 quasars | over 15 | 1.6 |

- **Disjunctions** become one join for each disjunct, with the earlier disjuncts negated. The alternative, a hash join with
  several key sets, would have had no partitioning for two large inputs.
- **Nearest matches** could use a bound for each row from a density map, in one join. A radius that varies by row must be
  on the probe side, so the catalog would be shuffled. Widening rings keep the catalog in place, and later rings read few
  chunks: for 100 rows, 23 needed the second ring and none the third. The price is two passes for each ring, one to count and one to
  join. The rings bound the ordering expression itself, so their radii, which come from estimates, cannot change the answer.
- The estimator takes an anti join to keep all rows, which would have made the catalog the broadcast side of the last,
  unbounded ring. The rewrite passes its own estimate instead.

## Failing select lists
The select list of a joined subquery was computed before the join, so `CAST(name AS BIGINT)` raised an error for rows that the
join dropped. PostgreSQL 18 raises none for an inner or left join, but does for `COALESCE(CAST(...), 0)` on the optional side,
and below `UNION ALL`. Expressions that can fail now move above the joins, with a marker column for the optional side. Only
the set operation, `DISTINCT` and limits still evaluate them first.

## Still quadratic
Counts over an inequality (the pairs are enumerated), and the nearest match of rows far outside the catalog's footprint.
[K21](bugs/k21-quadratic-queries.md) has the later changes.
