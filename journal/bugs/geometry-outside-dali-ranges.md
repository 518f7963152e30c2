# Geometries were written outside the ranges of DALI

- **Found by:** a model's reading of the code against DALI 1.1.
- **Symptom:** `SELECT POINT(-10, 20), CIRCLE(370, 20, 200)` returned those numbers with the xtypes `point` and `circle`, which limit longitudes to [0, 360],
  latitudes to [-90, 90] and a radius to 180.
- **Cause:** A geometry's text was its arguments.
- **Fix:** `DaliRanges` normalizes the text to the same region. `COORD1` and `COORD2` still return the arguments.
- **Not covered:** A radius of 0 or less has no valid form, and a polygon's vertices keep their order.
- **Tests:** The last case of `frames.sql`.
