# Outer and anti joins lost the unmatched footprints of a replicated table

**Found by** comparing random joins on geometry columns with spherical formulas in DuckDB. Of 25,108 replicated footprints,
`WHERE NOT EXISTS (a target inside the footprint)` returned 6,142 instead of 25,106. No release had the bug.

**Cause.** A neighbor join with over 20,000 replicated footprints read only the pages near the other input, whatever the join's type.
`LEFT`, `FULL` and anti joins also return the rows of the other pages. The tests had the footprints only on the side that these joins do not preserve,
and `PlanRunner` did not forward `findRegionRows`, so no planner test skipped a footprint.

**Correction.** `ReplicatedFootprints` applies only to an input whose unmatched rows the join drops. Other joins get the ordinary plans.
`GeometryColumnTest.keepsUnmatchedFootprints` fails without the change.
