# FAIL76: after many appends, a cone on a child table waits for a paused worker

- **Found by:** the fault test, in three runs of seed 813 with `--append`.
- **Symptom:** After about 36 appends, cones of 3.37 degrees on `measurement` took up to 5.3 s, until a paused worker had continued or left the membership. During earlier pauses, the same cones took at most 0.24 s. The answers were right.
- **Cause:** The test's measurements are far from their stars, so a cone selects every chunk. Once the appends have split the table into over 64 chunks, or the estimate, which counts the cone's area in each
  chunk, exceeds a lookup's 1,000 rows, the cone runs as a scan, which is not hedged. This is from reading the workload and from the test below, not from a trace of the run. Orphans alone, the first guess, left a cone interactive.
- **Fix:** A region that touches at most 64 cells may select 2,000 chunks, as an ID list may. The limits on rows and bytes still apply.
- **Test:** `AppendTest.runsASmallConeOnDisplacedChildrenAsAnInteractiveQuery`. Seed 813 has not been repeated since.
