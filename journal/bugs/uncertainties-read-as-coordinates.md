# Uncertainties and axis lengths were read as coordinates

- **Found by:** an independent model-run test of the planner's fixes.
- **Symptom:** `DISTANCE(ra, dec, l + ra_err / 3600, b + dec_err / 3600)` was 93 degrees instead of 0. So was a sum with a semi-minor axis `b`, if
  another table had an `l`. `AVG(ra_err)` had the UCD of a position, and a radius that read two such columns was refused.
  All but the first were regressions of [the derivation of frames](derived-coordinates-lose-frame.md).
- **Cause:** Names were paired across tables and despite another UCD, and `ra_err, dec_err` matched the pattern of equatorial names.
  A constructor inferred a system for every two adjacent numbers, so also for a latitude and a radius.
- **Fix:** `l` and `b` pair only within a table. Conventional names of uncertainties and offsets, and columns with another UCD, pair with nothing.
  A constructor infers only the systems of its positions. A scaled term that is added to an unscaled one is an offset.
- **Cost:** A galactic or ecliptic column that is selected without the other coordinate gets its UCD, since it no longer pairs across tables.
- **Tests:** The last cases of `frames.sql`, `PlanShapeTest.keepsOnlyAnnotationsThatHoldForAllRows`.

Other columns with such names are the subject of [WRONG19](wrong19-added-column-selects-frame.md).
