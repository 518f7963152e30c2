# Planner distribution rules

## Problem
Every valid query must be answered exactly, and the common ones must stay in one chunk stage. docs/planning.md lists the
rules. This entry records the choices behind them.

Times are CPU milliseconds of all workers and the coordinator for one query alone: the range of the last 3 of 7 runs, with
1 million objects, 30 million detections and 2 workers, on a busy shared machine.

## A relation is a list of branches
`UNION ALL` of a chunked and a replicated table has no single distribution. Forcing an exchange there would put one under
every aggregate and top-N above it. The stage planner instead keeps a list of fragments, applies filters, projections,
partial aggregates and partial top-N to each, and merges only when it must. Three other cases then became plain logical
rewrites to a union: NULL parent IDs, the empty grouping set, and outer joins that preserve a small table.

## Subqueries
Pulling correlated conditions into the join condition covers the usual forms and keeps them on the parent key. The rest
uses a domain of distinct outer values (Neumann and Kemper's method). Adding the outer row's ID to the domain keeps it
chunk-local, so a correlated neighbor count is one stage.

The first version took the domain from the whole outer plan, including the joins of earlier subqueries. The plan doubled
with each subquery, and 15 of them exceeded the size limit. The domain now comes from below those joins.

A relation that a rewrite uses twice must give the same rows twice, which `LIMIT` and tied row numbers do not. Such
relations are materialized once. All others are evaluated again, which lets them stay chunk-local.

## Keys that the ID determines
| Per-object mean flux, top 5 | CPU ms |
| --- | --- |
| `GROUP BY object_id` | 340-520 |
| `GROUP BY object_id, ra, dec, object_class` | 1,180-2,650 |
| The same, with the three dependent keys rewritten to `MIN` (a later run) | 340-570 |
| Rewritten in SQL to aggregate before the join | 370-490 |

Aggregating before the join was no faster than the `MIN` rewrite and has more preconditions, so it was not built.

## Percentiles: one pass or several
| Values in the group (approximate) | One pass | With histogram passes |
| --- | --- | --- |
| 1 million | 150-300 | 190-240 |
| 3 million | 380-630 | 390-420 |
| 7 million | 570-620 | 410-540 |
| 13 million | 950-1,680 | 650-760 |
| 30 million | 5,350-5,830 | 800-1,190 |

The first guess, a threshold of 20 million on the mean group size, was wrong twice: the break-even is near 3 million, and
groups are skewed, so that a median by band over 102 million rows exceeded its memory limit. The threshold is now 5
million, and the largest group is assumed to be 10 times the mean.

## Found by differential tests
A cell exchange lost pairs when a computed declination was beyond a pole: `DISTANCE` accepts it and HEALPix does not.
Positions that statistics cannot bound are now normalized first.

## Not done
- `object LEFT JOIN detection` builds on the detections and costs 640-780 ms where the inner join costs 160-300 ms. An
  inner join plus an anti join would cost about as much (`EXISTS` alone is 320-410 ms).
- Constraints are fixed at planning time, so IDs or a cone center that an earlier stage computes do not prune.
