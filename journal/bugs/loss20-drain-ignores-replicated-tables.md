# LOSS20: `cluster drain` ignored replicated tables

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** Two new workers had their chunks, but not yet a large replicated table, when the drains of the two old ones
  returned. The table was lost with them.
- **Cause.** The command counted only units.
- **Fix.** It also waits until the replicated tables of every release are safe by `ReplicaPolicy`. Copies in progress count as
  progress.
- **Cost.** Two new fields in the report.
- **Test.** `ReplicaSafetyTest.drainWaitsForReplicatedTables`.
