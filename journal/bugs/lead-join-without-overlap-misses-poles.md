# A join at distance 0 missed rows without an overlap margin

- **Found by:** an independent model-run test of geometry, pruning and storage, as a lead.
- **Symptom:** With `overlap_arcsec: 0`, rows at a pole with different `ra` did not match at distance 0.
- **Cause:** A radius of 0 counted as fitting a margin of 0, but equal positions can be in different chunks.
- **Fix:** A release without a margin never joins through the overlap.
- **Cost:** Such a join is broadcast or exchanged, as one with any other radius was.
- **Tests:** `ChunkBoundsTest`.
