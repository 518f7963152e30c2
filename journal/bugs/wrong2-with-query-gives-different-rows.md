# WRONG2: a WITH query gave different rows to its uses

- **Found by:** an independent model-run test of SQL answers, and one of takeovers.
- **Symptom:** With two windows and ties, 149,766 of 196,870 detections had two different row numbers in a self-join. Two `COUNT(DISTINCT)`
  that must be equal differed without a second use. A correlated `WITH` query with `TOP` had rows above its own maximum.
- **Cause:** A window on the parent ID counted as repeatable unless a deny list matched, which missed lower windows, shared inputs,
  decorrelation and an ID cast to `DOUBLE`. The external sort reordered ties when it spilled. `makeRepeatable` returned a correlated
  relation unchanged. `IN`, `ANY`, the components of a geometry subquery and the `ON` clause of a `FULL JOIN` each evaluated their subquery
  in several joins.
- **Fix:** `WindowTies` accepts only scans, filters and projections below such a window. Above another window it appends the row ID to the
  order, which keeps the work in the chunks. The external sort is stable. A correlated relation is shared, and evaluated once for its whole
  domain. The four multi-join forms use one join if their subquery is not repeatable.
- **Cost:** One more sort key for upper windows. A correlated relation with a limit that is used twice is gathered on one node. So is a
  reused upper window whose frame depends on both the order of ties and the peers, such as `LAST_VALUE` with the default frame. No format
  changes.
- **Tests:** `RepeatedInputTest`, `SortOperatorTest.keepsInputOrderOfTiesWhenSpilling`, `subqueries.sql`.
