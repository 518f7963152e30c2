# Two silent misreadings of coordinates

**Found by** an independent model-run comparison of uploads and loads with astropy.

| query | result | cause | fix |
| --- | --- | --- | --- |
| A match of galactic or FK4 columns with an upload's `ALPHA_J2000, DELTA_J2000` or `coord_ra, coord_dec` | 0 of 500 rows | No convention had these names, so they adopted the other frame. | Source Extractor's names state their frame. A common prefix before conventional names suggests one, which makes the match an error. |
| `POINT(SUM(ra * w) / SUM(w), ...)` on radians | Up to 174 degrees off | The product had an unknown unit, and any further factor counted as the user's conversion to degrees. | That holds only for a column whose own unit is unknown. The query is an error that asks for the conversion first. |

A prefix counts only where the two columns are used as a position. As a general convention it would make coordinates of `pm_ra` and `delta_ra`.
So a prefixed pair that is first renamed or used in arithmetic still adopts the other frame, like `x, y`.

**Test.** `AmbiguousFrameTest`.
