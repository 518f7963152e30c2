# Derived coordinates lost their frame (X24)

- **Found by:** an independent model-run test of the fix of WRONG3 (`INTERSECT` gave 0 rows instead of 365), and a review of the other operators.
- **Symptom:** Galactic coordinates were read as ICRS after `INTERSECT` or `EXCEPT` with an unnamed first input, `CASE`, `COALESCE`, `VALUES`, an
  aggregate, a window function or arithmetic, and beside a constant as in `POINT(l, 0)`. Conversely, `POINT(ra + x, dec + y)` adopted the galactic
  system of the other argument. `IN_UNIT` refused a `UNION` of constants and `DISTANCE`.
- **Cause:** Only column references, conversions and casts had a system, and a position needed one for both coordinates. Only a literal in the
  top projection counted as a constant, and a selected `DISTANCE` had no unit.
- **Fix:** `CoordinateBinder` derives the system of an expression. A conversion between systems needs both coordinates, so arithmetic on one keeps
  its system. Different systems in one column are an error when it is used as a position.
  Later corrections: [other columns read as coordinates](uncertainties-read-as-coordinates.md), [`LATERAL`](lateral-alias-loses-frame.md).
- **X24:** Adoption did allow these wrong results. What remains of it are rules of the dialect: coordinates about which nothing is known adopt the
  other argument's implied system, `BOX` is ADQL's polygon, and a geometry's text after a set operation is an error in any geometry function.
- **Cost:** Such result columns have a UCD, and `DISTANCE`, `AREA`, `COORD1` and `COORD2` a unit.
- **Tests:** The last cases of `frames.sql`, `QueryErrorsTest`.
