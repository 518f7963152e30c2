# FAIL76: after many appends, a cone on a child table waits for a paused worker (open)

- **Found by:** the fault test, in three runs of seed 813 with `--append`.
- **Symptom:** After about 36 appends, cones of 3.37 degrees on `measurement` took up to 5.3 s, until a paused worker had continued or left the membership. During earlier pauses, the same cones took at most 0.24 s. The answers were right.
- **Likely cause, not confirmed:** Appended orphans widen the bounds of their chunks, until a cone selects more than the 64 chunks of an interactive query. It then runs as a scan, which is not hedged.
- **Test:** Only that run, with `check --latency`; `bin/test` has none.
