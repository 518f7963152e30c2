# WRONG28: a scan could use the ID column of a replaced value-added table

- **Found by.** A lead from an independent model-run test of the core. Seven reloads on a cluster did not trigger it; a unit test does.
- **Symptom.** Missing rows in a semi join; grouping uses the same runs. It needs a value-added table that is loaded again with its parent ID at another index,
  and a scan thread that has run nothing since the earlier table's last slice, while the convoy went on.
- **Cause.** A thread keeps its compiled pass between queries, and the pass knew a child table, and so its ID column, by name alone.
- **Fix.** The index of the ID column is part of that key.
- **Test.** `SharedScanTest.usesNoIdColumnOfAnEarlierTableWithTheSameName` in `executor`.
