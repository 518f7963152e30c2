# WRONG41: a damaged page changed the answer for intact chunks

- **Found by:** an independent model-run test with damaged replicas.
- **Symptom:** A top-N over groups omitted rows, and a cast failed for a count that no group had.
- **Cause:** A read failure left a fragment instance in the middle of a batch. Its partial result was discarded, but the instance first executed
  slices of other open chunk reads. It emitted groups with two objects' counts, whose values raised errors or entered the task's top-N bound.
- **Fix:** `SharedScanExecutor` invalidates every instance of a slice that throws. No later slice runs on it and it cannot be flushed, whichever
  operator holds the partial state (`PendingGroups`, `ClusterAligner`, `ChunkNeighborJoin`). Each partial result has its own top-N bound.
  A heap error of one query no longer leaves a column reader or a `SharedViewBuffer` half updated for the others.
- **Cost:** Each partial result of a top-N finds its bound anew. Not measured.
- **Tests:** `FaultFuzzTest`; in the executor's `SharedScanTest`, `neitherExecutesNorFlushesAnInstanceAfterItsSliceHasThrown` and `boundsATopNOnlyByRowsOfTheSamePartial`.
