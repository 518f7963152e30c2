# Concurrent windows over at most 256 columns exhausted a worker's heap

- **Found by:** an independent model-run test of SQL.
- **Symptom:** Eight concurrent moving medians over 100,000 preceding rows of 250 columns gave heap errors on workers of 1 GB, and a worker could exit.
- **Cause:** Sorts and window excerpts reserved their growth only above 256 columns. A narrower excerpt could reach the whole memory limit, whatever other operators held, and then double.
- **Fix:** A buffer above 16 MiB reserves its growth with any number of columns.
- **Cost:** Under memory pressure, large sorts write runs of half the size, and large frames continue from disk from an eighth of the query's memory limit. Moving medians with bounded frames took 1.4 to 3.3 times as long on a worker of 1 GB, on a shared machine.
- **Test:** `WideWindowTest` covers the window. The change to the sort has no test of its own.
