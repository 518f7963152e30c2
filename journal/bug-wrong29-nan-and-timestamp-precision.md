# WRONG29: comparisons with NaN, frames on timestamps and `TIMESTAMP(0)`

**Found by** an independent model-run test of SQL functions against PostgreSQL and DuckDB.

| symptom | cause | fix |
| --- | --- | --- |
| `WHERE gmag != 'NaN'` selected no rows. | NaN is NULL, so the condition was `gmag <> NULL`. | A comparison or `IN` with that literal is an error that names `IS NULL`. `NULLIF` and `IS DISTINCT FROM` still take it. |
| A `RANGE` frame of one hour on `TIMESTAMP_TO_MJD(t)` lost a third of the neighbors of hourly rows. | The key and the offset were each rounded to days in a DOUBLE. | If the key is a difference of timestamps, both are converted to microseconds. The key is derived from the DOUBLE, so that it still matches a `GROUP BY` key. |
| `CAST(t AS TIMESTAMP(0))` kept all digits. | The precision was ignored. | It is an error that names `DATE_TRUNC`. |

A second such test found three faults in the first fix. It clamped `(t - t0) * 86400` as if it were days, which merged rows. It also converted any DOUBLE key if the offset was an interval,
which lost neighbors of Julian dates. Both keys are ordinary numbers again, and so is an MJD that comes from a subquery. And it missed `'NaN'::numeric`.

**Limit.** A DOUBLE holds an MJD to the microsecond only until 2038. Later timestamps can be 1 microsecond off in such a frame; `EXTRACT(EPOCH FROM t)` is an exact key for whole seconds.

**Tests.** `QueryErrorsTest`, and `windows.sql` and `expressions.sql` of `SqlSemanticsTest`.
