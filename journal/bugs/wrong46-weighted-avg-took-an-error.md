# WRONG46: `WEIGHTED_AVG(value, weight)` took the weight for an error

- **Found by:** an independent model-run test with DuckDB's own queries.
- **Symptom:** The fluxes 10 ± 1 and 20 ± 0.5 had the weighted mean 10.59 instead of 18.
- **Cause:** The function had DuckDB's name, but its second argument was an error.
- **Fix:** The aggregate is `INVERSE_VARIANCE_AVG`. `WEIGHTED_AVG` is an error that shows both corrections, because DuckDB's meaning would silently change
  the answers of queries written for 0.4.0. Plans, and so `EXPLAIN`, keep the old constant.
- **Cost:** Queries that use the old name must be edited.
- **Tests:** `DialectErrorsTest`, `aggregates.sql`.
