# WRONG19: a column that was added to a position selected its frame

- **Found by:** an independent model-run test of the planner's fixes; the other forms by a review of the derivation.
- **Symptom:** `DISTANCE(ra, dec, alpha, delta + b)` read `alpha, delta` as galactic if the table also had an `l`. `POINT(x + ra_x, y + dec_x)`
  did not adopt a galactic system. `POINT(ra, b)`, `l * 1 + dx`, `ABS(l)` and a circular mean of `l` were read as ICRS.
- **Cause:** The derivation had only two results, a system or none. `delta + b` and `dy + b` have the same form, so either result is wrong for one of them.
- **Fix:** A third result, *uncertain*: this system or none. A function answers if both readings give one result, and otherwise is an error that asks
  for the system. The UCD without an axis (`pos.galactic`) carries it through subqueries and personal tables. Coordinates of two systems in one
  position are an error.
- **Rules of the dialect that remain:** `l` and `b` as the two coordinates of a position are galactic, also with constants added. A scaled `l` or `b`,
  as in `delta + b / 3600`, is a length. A conversion that is written out with `ACOS` or a matrix has no system.
- **Second test:** `TRUNC`, `PERCENTILE_CONT(l, f)`, a sine from a subquery and `FLOOR(l * 100) / 100 + step` lost the frame, and `ra - 266 AS glon` kept ICRS. The first two now
  keep it, and the others are errors. Long sums took cubic time to bind, so the derivation caches what it knows of each term.
- **Cost:** `DISTANCE(ra, dec, l + dx, b + dy)`, which 202bcee answered wrongly, and `DISTANCE(ra, dec, alpha, delta + b)`, which it answered rightly,
  both need a declared system.
- **Tests:** `AmbiguousFrameTest`. `CoordinateBinderTest` counts the operands that the derivation reads in a long sum.

## A union of both axes was marked as mixed
`SELECT l ... UNION SELECT b` had the UCD `pos;pos.frame`, because the merge compared axes instead of systems. It now has `pos.galactic`
(`PlanShapeTest.keepsOnlyAnnotationsThatHoldForAllRows`).
