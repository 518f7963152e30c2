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

## Formulas, proper motion, nearest rows and counts
On 2 million objects and 8 million detections, with two workers of two cores. Seconds for three runs, the first with a cold JVM. Before, the first three ran
as nested loops for over 88 s on a catalog of this size, and the count did not end in 40 s.

| Query | Now | Its equivalent with a plain bound |
| --- | --- | --- |
| `DISTANCE(...) * 3600 * 1000 / a.parallax < 36000`, with `a.parallax > 2` | 6.8, 1.7, 1.4 | 1.0, 1.1, 0.9 |
| A match with `EPOCH_PROP_POS` to each detection's epoch | 4.6, 2.7, 2.6 | 2.4, 1.8, 1.7 |
| The fifth neighbor among 104,913 dense rows | 1.9, 0.7, 0.5 | 0.6, 0.5, 0.4 |
| The fainter objects for each of those above 60 degrees, 7.7 billion pairs | 1.9, 0.6, 0.5 | |
| `MOC(text_column)` in a join with one row; before 1.0, 1.3, 1.5 | 0.4, 0.4, 0.4 | 0.4, 0.2, 0.2 |

- **Formulas.** `DistanceSolver` inverts one function after another, in both directions. Where a step needs a sign that the statistics and filters cannot prove,
  the radius is infinite for just those rows. Ranges from filters serve only radii: they would tie cached plans to more constants, and would not hold for an expression that moves down.
- **Proper motion.** By the triangle inequality, the other row is within the radius plus the displacement of the initial position. The other input's epoch is replaced by its range,
  so the radius depends on one row. The propagation is recognized after simplification, and verified by building it again. A row that is not examined raises no error for a NULL epoch.
- **Nearest rows.** The rings' radii come from the mean density, so the first held all pairs of a dense field. A radius that doubles in the executor was not built: for a distant
  row its last step covers much of the catalog. A k-d tree needs no radius. It is a hint on an ordinary join, which version 0.5.0 ignores.
- **Counts** need no aggregating join, as was assumed: a running count over the sorted union of both inputs gives each bound its number of values.
- Semi and outer cross-matches are now also sized as at least one match for each row of the smaller input. That was not timed.

## Still quadratic
The nearest match of rows far outside the footprint of over 64 MB of candidates ([K21](bugs/k21-quadratic-queries.md)); aggregates other than counts over an inequality;
distances that are written out with trigonometric functions; and a propagation from a constant declination, or to epochs without statistics, as in a large personal table.
