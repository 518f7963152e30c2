# Five faults in the fixes of WRONG3, WRONG12, CRASH2, HANG7 and LOSS6

**Found by** independent model-run tests of those fixes. All but the fourth were regressions, and none was released.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `CAST(IN_UNIT(ra, 'rad') AS REAL)` had the unit `deg`. | A converted coordinate kept its source's unit. | It takes the target unit. | `expressions.sql` |
| `CENTROID` of a tiny polygon near (231.34, -39.79) was its antipode. | The orientation lost its precision opposite the fixed apex. | The apex is on the side of the first vertex. | `geometry.sql` |
| A single subquery ran for rows that `WHERE` excluded, if `WITH` queries were reused. | Their uses counted as a doubled plan. | The first table must also be evaluated 16 times. A `WITH` query that repeats it so often still has FAIL17. | `subqueries.sql` |
| A join on `t1 - t2 BETWEEN 0 AND c` was quadratic. | A bound of 0 was rejected for fear of underflow. | It is widened to the least normal number. | `PlanShapeTest` |
| A link from `partials` to an empty directory blocked a first start. | The link counted as a file. | The check follows that link. | `DirectoryIdentityTest` |

None has a measured cost.
