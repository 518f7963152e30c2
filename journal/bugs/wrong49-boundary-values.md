# WRONG49: -0.0 in a point, a NULL circle, and `RANGE` frames from 2038

- **Found by:** independent model-run tests of SQL semantics.
- **Symptom:** Equal points were different keys. A NULL circle was within the whole sky. A frame on `TIMESTAMP_TO_MJD` omitted rows at its bound (WRONG29).
- **Cause:** Geometries are compared by their text, which had `-0.0`. One term of an `OR` did not read the NULL component. The frame's key was rounded from DOUBLE days.
- **Fix:** Zero is added to each number of a geometry's text. Each term of a circle's test is NULL if the circle is. The frame's key is the timestamp's microseconds.
- **Second fix:** After `GROUP BY TIMESTAMP_TO_MJD(t)`, only the DOUBLE exists. The frame's key is now the whole millisecond that gives this DOUBLE, if there is one.
- **No fix:** From 2038 on, that DOUBLE is equal for neighboring microseconds, so the grouping itself has discarded them. Geometry text that an earlier version stored keeps its `-0.0` until it is
  reloaded: files are immutable, and the alternative is to parse each value in every comparison.
- **Cost:** Not measured; one addition for each number of a computed geometry's text.
- **Tests:** `BoundaryValueTest`.
