# WRONG44: a frame or unit was lost inside a query

- **Found by:** independent model-run tests of frames and arrays.
- **Symptom:** Array elements in radians or galactic coordinates, and the text of a galactic geometry, were read as ICRS degrees. `coord_ra + offset` adopted another system.
- **Cause:** Units and frames had separate lists of the functions that keep them. Text had no frame. Prefixed names were paired only as the arguments themselves.
- **Fix:** `ValueOperands` lists the array functions for both. Geometry text carries its frame, which `REGION` and `CAST` use, or refuse if it is mixed.
  A position pairs the names of the columns that its coordinates are computed from.
- **Second fix:** Text that is concatenated from numbers has their frame, unless a literal in it names one, and is refused if they are not in degrees. sciSQL's functions refuse
  coordinates in hours or in several frames.
- **Third fix:** An independent model-run test of clients found that `ARRAY[fk4_ra, fk4_dec]` lost its frame in result files, since two axes made it uncertain. It is now certain, and an uncertain
  FK4 coordinate has the UCD `pos;arith`, whose upload must declare a system.
- **Tests:** `FramePropagationTest`, `AmbiguousFrameTest`, `PositionPropertyTest`.
- **Regression:** A second model-run test found that plain text, which is ICRS, adopted the frame of a galactic geometry in another branch of `COALESCE`, `CASE` or `UNION`. Such text is now mixed, and refused (`GeometryTextFrameTest`).
