# WRONG29: comparisons with NaN, frames on timestamps and `TIMESTAMP(0)`

**Found by** an independent model-run test of SQL functions against PostgreSQL and DuckDB.

| symptom | cause | fix |
| --- | --- | --- |
| `WHERE gmag != 'NaN'` selected no rows. | NaN is NULL, so the condition was `gmag <> NULL`. | No number equals that literal, as in PostgreSQL. An ordering comparison with it is an error that names `IS NULL`. `NULLIF` and `IS DISTINCT FROM` take it as NULL. |
| A `RANGE` frame of one hour on `TIMESTAMP_TO_MJD(t)` lost a third of the neighbors of hourly rows. | The key and the offset were each rounded to days in a DOUBLE. | If the key is a difference of timestamps, both are converted to microseconds. The key is derived from the DOUBLE, so that it still matches a `GROUP BY` key. |
| `CAST(t AS TIMESTAMP(0))` kept all digits. | The precision was ignored. | It rounds. A tie goes to the later time, which PostgreSQL does only from the year 2000. |

A second such test found three faults in the first fix. It clamped `(t - t0) * 86400` as if it were days, which merged rows. It also converted any DOUBLE key if the offset was an interval,
which lost neighbors of Julian dates. Both keys are ordinary numbers again, and so is an MJD that comes from a subquery. And it missed `'NaN'::numeric`.

A review found that the first fix refused `x = 'NaN' OR x IS NULL`, and `TIMESTAMP(0)` of whole seconds, which 202bcee answered rightly. Both are answered again.

**Limit.** A DOUBLE holds an MJD to the microsecond only until 2038; [WRONG49](wrong49-boundary-values.md) removed that limit.

**Tests.** `QueryErrorsTest`, and `windows.sql` and `expressions.sql` of `SqlSemanticsTest`.
