# FAIL40: a stall of one second refused lookups

- **Found by:** an independent model-run test that paused all workers for 1.2 s at 500 lookups per second.
- **Symptom:** About 285 lookups got 503 in each stall.
- **Cause:** Two windows without a departure gave a drain rate of 0, which reduced the queue to its minimum.
- **Fix:** Such a window leaves the rate unknown, so the queue's timeout and capacity decide. No lookup was refused in three stalls, and the slowest took 1.4 s.
- **Cost:** In a longer stall, a lookup gets its 503 after 1.5 s instead of on arrival.
- **Test:** `QueryGateTest.refusesNoLookupDuringAShortStallOfTheWorkers`.
