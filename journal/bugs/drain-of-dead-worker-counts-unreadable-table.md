# The drain of a dead worker counts tables with an unreadable list of parts (refuted)

- **Found by.** A model's reading of [an earlier fix](unreadable-table-blocks-drain.md).
- **Suspicion.** The count could lose a table, or block the drain for ever.
- **Result.** It is needed, since a dead worker cannot say whether it has the last replica of a part. In a run with both holders of the list down, the drain
  waited. It completed once they had returned, and the table was whole.
- **Test.** `ReplicaSafetyTest.drainOfDeadWorkerWaitsForUnreadableListOfParts`, which passed without a change.
