# FAIL53: a correct radius or position was refused

Independent model-run tests of the fixes of [WRONG43](wrong43-computed-radius-in-arcseconds.md) and [WRONG44](wrong44-frame-lost-in-a-query.md) found both.

## A factor that varies by row, or is an aggregate
- **Symptom:** `size / AVG(scale)` and `size * weight` were errors, although the factor converted arcseconds. 0.4.0 answered them.
- **Cause:** Only a constant, or a table's column with one value, counted as a conversion.
- **Fix:** `FactorRanges` bounds the factor from statistics, through subqueries, aggregates and windows. It converts if both bounds are within a factor of 3.4 of 3600 (9.6 for `mas`).
- **Options:** A check during execution would need no statistics, but makes a join condition fallible, and fails only after a cross-match with a radius 3,600 times too large has begun.
- **Open (FAIL53):** Any other factor stays an error with a correction. `size / scale` and `fwhm / snr` are the same expression, and only the first is in degrees. With values such as 5 or 730, or with
  arcminutes and values near 60, nothing tells them apart, and 0.4.0's guess gave wrong answers. A job's result and a personal table have no statistics.
- **Cost:** `fwhm / snr` is read as degrees again if every `snr` of the table is from 1,054 to 12,296.
- **Tests:** `PositionPropertyTest.acceptsAFactorWhoseValuesAllConvert`, `rejectsAFactorWithAValueThatDoesNotConvert`, `RadiusUnitTest`.

## A position from a stored array
- **Symptom:** `POINT(p[1], p[2])` was an error for `ARRAY[ra, dec, size]` in a personal table or upload, and ambiguous for an uploaded `ARRAY[l, b]`.
- **Cause:** A column has one unit and one UCD for all elements, and a UCD without an axis only suggests its frame.
- **Fix:** The result's description lists the elements (`ArrayDescriptions`), as it keeps a computed angle's scale. It is written only if reading it gives the same attributes, and if it fits a FITS card.
- **Limit:** Other arrays, such as a concatenation or one with a computed coordinate, keep one attribute, and the error that shows the correction.
- **Tests:** `PositionPropertyTest.acceptsAPositionFromAStoredArray`, `test_frames.py`; `acceptsAPositionFromAStoredArrayOfComputedCoordinatesAndARadius` is expected to fail.
