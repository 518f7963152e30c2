# Ambiguous names and a quoted sort key were accepted

- **Found by:** a model-run comparison of unusual syntax with DuckDB, and a review of the fix of WRONG19.
- **Symptom:** A reference to an alias that is defined twice took the first, and one to a window that is defined twice the last. `ORDER BY 'ra'`
  did not sort. `l AS p, p AS x` and `CAST(TRIM(l) AS DOUBLE)` lost the galactic frame.
- **Cause:** The maps of aliases and windows kept one entry for each name, and a string was a constant key. An alias of an alias was renamed
  without getting a UCD, and no function of text had a frame.
- **Fix:** The first three are errors, as in PostgreSQL. The other two keep their frame.
- **Cost:** None.
- **Tests:** `QueryErrorsTest`, `frames.sql`.
