# K21: queries that took quadratic time (partly fixed)

**Found by** the project's own records.

| query | cause | fix | test |
| --- | --- | --- | --- |
| Sums and moments with `DISTINCT` over wide frames | Every row of every frame was read. | Each value is added to a segment tree for the intervals of frames that contain it. | `WindowOperatorsTest` |
| Join on `DATE_DIFF` | An integer quotient, or an equality, gave no bound on a difference, and timestamp fields had no range. | They do, so the interval index applies unless there is another two-sided bound. | `PlanShapeTest`, `joins.sql` |
| Nearest match with an equality on a column of few values | Any equality selected a hash join. | With up to 100 values in each input, it uses the rings. | `PlanShapeTest`, `joins.sql` |
| Count over an inequality join | Every pair was produced. | A running count over both inputs, sorted together. | `PlanShapeTest`, `KnownIssuesTest`, `joins.sql` |
| Nearest match among dense or distant rows | The rings' radii came from the mean density. | Candidates of up to 64 MB are searched in a k-d tree. | `joins.sql`, `ThresholdFuzzTest` |

**Open**, with right answers: among more candidates, a row without enough matches within the last ring (2 to 15 degrees) is compared with every row.
Wider rings would send each row to nearly every partition.

That holds up no other user. Beside three such jobs on two workers of two cores, ID lookups and cones took at most 0.06 s and a scan of
150,000 rows at most 3.8 s. One second after an abort, the nodes were idle.
