# FAIL45: a change of a replicated table needed the workers of chunk 0

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A derived load that wrote no chunk failed while chunk 0 had no reachable replica.
- **Cause:** Replicated tables were written only on the first unit's workers, which a derived load cannot replace.
- **Fix:** Another worker writes them if those are down.
- **Cost:** None.
- **Tests:** `DerivedLoadTest.replacesAReplicatedTableWhileTheWorkerOfChunk0IsDown`.
