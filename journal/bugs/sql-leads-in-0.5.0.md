# Verdicts on the SQL leads of 0.4.0

Independent model-run tests reported these as suspected or partly fixed. Each verdict is from a run.

| lead | verdict | test |
| --- | --- | --- |
| `scisql_s2PtInCircle` accepts `hourangle` | Confirmed, and fixed: sciSQL's functions refuse coordinates in hours or in several frames, and semi-axes in another unit than arcseconds. | `PositionPropertyTest` |
| WRONG30: an ID that is cast to `DECIMAL(25,2)` | Confirmed: one ID matched 128 rows, because the cast gave a DOUBLE. Fixed: the cast fails from 2^53. A first fix gave the integer type DECIMAL; an independent model-run test showed that a division then truncated after a personal table or an array. | `BoundaryValueTest` |
| WRONG30: `NUMERIC` in a statement with a division | No wrong answer: the cast fails from 2^53. No type here keeps both a fraction and all digits. | `QueryErrorsTest` |
| WRONG38: other divisors, `ANY` and `ALL` | Subqueries were already checked. A list and divisors such as 1800 gave a radius of 0, and are now refused. A divisor below 60 of a column without a unit stays SQL's integer division, as in `COUNT(*) / 7`. | `AngleDivisionTest`, `RadiusUnitTest` |
| WRONG29: `RANGE` frames from 2038 | Fixed; see [WRONG49](wrong49-boundary-values.md). | `BoundaryValueTest` |
| N7: `coord_ra, coord_dec` renamed or in arithmetic | Refuted for this version: both are refused beside another frame. Names such as `x, y` without metadata state no frame, so no fix exists for them. | `AmbiguousFrameTest` |
| N18: a constant key's alias in `NTILE` or `DATE_TRUNC` | Refused only if a grouping set omits the key, where the alias is NULL and so no constant. Accepting the literal would contradict that NULL. The literal itself is accepted. | none |
| astroquery's `launch_job` truncates tables and `WITH` queries | The client inserts `TOP 2000` into the text, and the server runs that text. It adds no limit of its own, and cannot tell that `TOP` from a user's. `launch_job_async` inserts nothing. | none |
