# WRONG43: a radius such as `size / 2` in arcseconds was read as degrees

- **Found by:** an independent model-run test of the known issues.
- **Symptom:** A cross-match returned every pair, or none for `diameter / 7200` of an integer column.
- **Cause:** The unit check followed only casts and literal factors of at least 1, within one expression. The division check knew three divisors.
- **Fix:** `OriginBinder` derives an `AngleScale`, the unit, exponent and constant factors of a value, which fields carry through subqueries. A radius or a comparison
  with a distance is an error unless the factors convert the unit. Any integer division of such an angle is an error in a geometry.
- **Second fix:** `size / 100` counted as a conversion, because it is nearer to that than to 1. A folded constant now counts only within a factor of 20 of the conversion, and if it is
  no round number. Variances, covariances, geometric means, products of two units, `uas`, `hourangle` and compound units such as `arcsec/pix` have a scale. An uncertainty is no parallax.
  A result column keeps its scale in its description, which personal tables and result files store.
- **Options for stored columns:** A unit would be a guess, since `size / 0.2` may be in pixels. The coordinate attribute would make `POINT` refuse the axes of a diagram, and files lack it.
- **Property test:** It found that a factor such as `COALESCE(w, 0)` disabled the check, that powers and logarithms dropped a frame, and that the recommended `IN_UNIT` did not know
  spellings such as `arcseconds`. An independent model-run test of clients found that a computed coordinate in radians had no unit in a result.
- **No fix:** A parallax may have any factor below 1, because published searches for binaries use `1.4e-2 * parallax`. `size / 1800` may be meant as a plain fraction.
- **Regression:** A second model-run test found that `DISTANCE(...) * 3600 < 10 * radius * 60` was refused. A pair of factors now counts too. It also found that `3 * parallax_error`, which 0.4.0 refused, was read as degrees; so the exemption ends at the factor 1.
- **FAIL53:** A factor counts if its column has one value or a unit that cancels the angle's. More names of a parallax, and lengths in kpc, are known. An element of a constructed array has its own unit.
  See [the later fix](fail53-factors-and-stored-arrays.md) for factors that vary, and for stored arrays.
- **Cost:** `0.001 * size` must be written as `3.6 * size / 3600`. A cached plan that returns a multiple of an angle in another unit is valid only for that factor. Planning time was not measured.
- **Tests:** `RadiusUnitTest`, `PositionPropertyTest`.

## Scaled units and Parquet results

- **Found by:** an independent model-run test of the fix.
- **Symptom:** A radius in `0.1arcmin`, and `size / 2` from an uploaded Parquet result, were read as degrees.
- **Cause:** A unit with a leading factor counted as no angle. A Parquet result had metadata only if a column had a unit or frame.
- **Fix:** Any unit that converts to degrees is an angle, also in the CDS form `10-3deg`. A computed angle's description suffices for the metadata.
- **Tests:** `RadiusUnitTest.rejectsOnlyAnUnconvertedRadiusInAScaledUnit`, `test_frames.py`.
