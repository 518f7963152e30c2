# WRONG49: -0.0 in a point, a NULL circle, and `RANGE` frames from 2038

- **Found by:** independent model-run tests of SQL semantics.
- **Symptom:** Equal points were different keys. A NULL circle was within the whole sky. A frame on `TIMESTAMP_TO_MJD` omitted rows at its bound (WRONG29).
- **Cause:** Geometries are compared by their text, which had `-0.0`. One term of an `OR` did not read the NULL component. The frame's key was rounded from DOUBLE days.
- **Fix:** Zero is added to each number of a geometry's text. Each term of a circle's test is NULL if the circle is. The frame's key is the timestamp's microseconds.
- **Not covered:** Geometry text that an earlier version stored keeps its `-0.0` until it is reloaded. After `GROUP BY TIMESTAMP_TO_MJD(t)`, only the DOUBLE exists.
- **Cost:** Not measured; one addition for each number of a computed geometry's text.
- **Tests:** `BoundaryValueTest`.
