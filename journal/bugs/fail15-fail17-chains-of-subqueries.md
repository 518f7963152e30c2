# FAIL15 and FAIL17: chains of correlated subqueries failed

- **Found by:** an independent model-run test of the fix of CRASH2 (FAIL15), and the author of that fix (FAIL17, a regression that was never released).
- **Symptom:** About nine subqueries that each read the one before exceeded the limit on relational operators. After more than three, a later one
  raised an error for a row that only an earlier one excludes.
- **Cause:** A subquery reads its left input twice. A shared input was evaluated once, but still occurred twice in the tree, so the planner
  evaluated the subquery for a superset of its rows to stop the doubling.
- **Fix:** `Relation.Let` holds such an input once, and `Relation.Reference` reads it. The superset is now used only for subqueries that cannot
  fail. It is also avoided if a value that it reads can fail. Filters, column pruning and failing select lists pass through the new operator. Both are logical, so the plan format is unchanged.
- **Also:** A shared input of any size, such as a reused `WITH` query with ties, was gathered on one node. A large one is now hash partitioned.
- **Cost:** From about the sixth subquery that can fail, each one exchanges the outer rows instead of staying in their chunks.
- **Tests:** `SubqueryChainTest`, `PlanShapeTest.prunesTheStoredInputOfAChainOfSubqueries` and its case with `WITH r`.
