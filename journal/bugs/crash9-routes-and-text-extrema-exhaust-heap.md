# CRASH9: a routed match and a running MAX of text exhausted the heap

- **Found by:** an independent model-run test of geometry, pruning and storage, and one of SQL answers.
- **Symptom:** An upload of 100,000 positions, matched with a table that has orphans, exhausted the coordinator. So did a running `MAX` over
  100,000 rows of which one has 20,000 characters.
- **Cause:** Orphans and distant children widen their chunks' bounds, so each position went to nearly every chunk. The planner estimated the
  copies from the radius alone, and a block's routes were one unbounded list. `MIN` and `MAX` copied the extremum for each frame.
- **Fix:** The planner adds the copies that the chunks' actual bounds cause (`ChunkPruner.estimateDisplacedChunks`), and broadcasts or
  exchanges by cell if they are too many. Routes of circles are written whenever they reach 2 million. Frames share the array and the
  dictionary entry of a long extremum.
- **Cost:** A match that is no longer routed reads all chunks.
- **Tests:** `PlanShapeTest.routesPositionsOnlyToChildrenNearTheirChunks`, `PruningTest.estimatesTheChunksThatDisplacedRowsAdd`,
  `BytesExtremumAccumulatorTest`.
