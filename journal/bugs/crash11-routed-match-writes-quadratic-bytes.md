# CRASH11: a routed match wrote bytes quadratic in the chunk count

- **Found by:** an independent model-run test of the core.
- **Symptom:** A personal table of 101,000 positions, matched with detections of which 0.5% are far from their objects, wrote over 1 GB on
  one worker.
- **Cause:** As in CRASH9, each position went to nearly every chunk. On the workers each copy also lists its row's lower chunks.
- **Fix:** The workers route positions only if displaced rows add at most 32 chunks to each.
- **Cost:** Beyond that the join is broadcast or exchanged by cell, and reads all chunks.
- **Tests:** `PlanShapeTest.routesPositionsOnlyToChildrenNearTheirChunks`.
