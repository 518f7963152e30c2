# A window over 1,000 columns exhausted a worker's heap

- **Found by:** an independent model-run test of the core.
- **Symptom:** `SELECT *` with a moving median on 200,000 wide objects gave heap errors on workers of 1 GB. With three such queries, a worker could exit.
- **Cause:** Found by reading and by trial, without a heap dump. A window buffered at least 12,288 rows of any width, and its excerpt could reach the whole
  memory limit and then double. The sort's buffer grew before its reservation was checked.
- **Fix:** That minimum falls for wide rows. With more than 256 columns, the excerpt reserves four times its size or continues from disk,
  and a sort without a limit reserves twice its buffer. Without the change to the sort, three of four runs with three queries still had heap errors.
- **Cost:** Wide sorts and windows spill earlier.
- **Test:** `WideWindowTest` covers the window. The change to the sort was checked only on real processes.
