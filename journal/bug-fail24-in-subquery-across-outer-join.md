# FAIL24: an IN subquery across an outer join is not guarded (open)

**Found by** an independent model-run test of the planner's fixes.

**How it shows.** `a LEFT JOIN b ON a.s <> 'bad' AND b.id IN (SELECT ... CAST(a.s AS INTEGER))` fails on the excluded rows. The inner join answers. It is an error, never a wrong answer.

**Cause,** by reading. The `IN` reads both inputs, so without a join key it is joined to the right input, with only that input's guards.

**State.** No fix was attempted.

**Test.** `KnownIssuesTest.guardsAnInSubqueryAcrossAnOuterJoinWithoutAKey` is expected to fail.
