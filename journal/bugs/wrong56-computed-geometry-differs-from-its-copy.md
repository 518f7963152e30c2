# WRONG56: a computed geometry differed from its uploaded or loaded copy

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `CIRCLE(x, 20, 1.0/3600)` was unequal to its own upload in joins, set operations and `=`, as was any geometry with a number below 0.001.
  `POINT('GALACTIC', 10, 20)` was equal to `POINT('ICRS', 10, 20)`.
- **Cause:** Geometries are compared by their text. Loads and uploads wrote `1.0E-5`, and constructors used `CAST`, which writes `1e-05`. A constructor also turned the
  longitude -1e-17 into 360, and a load into 0. The text has no frame.
- **Fix:** Constructors use the formatter of loads, through the plan function `FORMAT_GEOMETRY_NUMBER`, and `WRAP_LONGITUDE`. A comparison, `IN`, `NULLIF`, `USING`,
  `INTERSECT` or `EXCEPT` of geometries in different frames is an error. A conversion would round the coordinates, so equal positions would still differ.
- **Options:** The format of `CAST` needs no new function, but existing releases would then differ from their own downloads and appended rows until they are reloaded.
- **Second fix:** An independent model-run test of upgrades found that a geometry in a personal table or job result of 0.4.0 then differed from the expression that had computed it.
  `StoredGeometries` converts the numbers when a query reads such a table, on the coordinator or in a worker's scan. A job record does not tell the format, so this applies to all tables.
  Stored files and their downloads are unchanged. A cast in the plan would reject values that constructors accept, and hide the column from the bound on a join's radius.
  A job that reads such a table discards a checkpoint of an earlier version, whose plan has the old format. `CAST(NULL AS POINT)` is comparable with any frame.
- **No fix:** A stored `-0.0` remains, as in [WRONG49](wrong49-boundary-values.md), so that a copy of an old release's geometry equals its source. So does the text of a radius of -1e7 degrees or less.
- **By design:** Equality is that of values, not of coverage: `MOC('3/0-3')` and `MOC('2/0')` differ, as do polygons with rotated vertices. `CONTAINS` in both directions compares coverage.
  A `UNION` of different frames gives text, and removes duplicates of that text.
- **Cost:** A computed geometry's text has `1.0E-4` for `0.0001`. Older nodes do not know the function. Workers are upgraded first, but an older coordinator
  can fail such a job if it takes it over from an upgraded one. A scan of a personal table searches each geometry's text for the old format, and parses those that may have it; not measured.
- **Tests:** `GeometryEqualityTest`, `StoredGeometryTableTest`.
