# WRONG43: a radius such as `size / 2` in arcseconds was read as degrees

- **Found by:** an independent model-run test of the known issues.
- **Symptom:** A cross-match returned every pair, or none for `diameter / 7200` of an integer column.
- **Cause:** The unit check followed only casts and literal factors of at least 1, within one expression. The division check knew three divisors.
- **Fix:** `OriginBinder` derives an `AngleScale`, the unit, exponent and constant factors of a value, which fields carry through subqueries. A radius or a comparison
  with a distance is an error unless the factors convert the unit. Any integer division of such an angle is an error in a geometry.
- **Not covered:** A parallax may have any factor below 1, because published searches for binaries use `1.4e-2 * parallax`. A factor nearer to the conversion than to 1, such as
  `size / 100`, counts as a conversion. A personal table does not store the scale of a computed column.
- **Regression:** A second model-run test found that `DISTANCE(...) * 3600 < 10 * radius * 60` was refused. A pair of factors now counts too. It also found that `3 * parallax_error`, which 0.4.0 refused, was read as degrees; so the exemption ends at the factor 1. A factor from a column, a parallax
  under an unknown name, and a position from an array that also holds a radius are still refused (FAIL53).
- **Cost:** A query whose conversion factor is in a table's column must use `IN_UNIT`. Planning time was not measured.
- **Tests:** `RadiusUnitTest`.
