# HANG21: an exhausted ZGC heap is detected late

**Found by** an independent test that injected a leak into a coordinator. In two runs its lookups exceeded 2 s or timed out for about 50 and 90 s before it exited.
An uncaught `OutOfMemoryError` ended the second, not `HeapWatchdog`. With G1, in one run, it recovered within about 20 s.

**Cause.** ZGC reports a cycle's time only at its end. Cycles took 2.2 to 11.8 s, so some of the watchdog's 5 s intervals show under 90% and reset its count.

**Fix.** The watchdog sums the intervals of the last 30 s. It measures their lengths, since its own thread stalls on allocation too, and counts at most 15 s of each, so one pause of
the process is not fatal. The limit is 88%, because three cycles of 9 s are exactly 90%. With the injected leak, the watchdog ended the coordinator 30 to 40 s after most lookups had stalled (one run, with a limit of 90%).

**Test.** `HeapWatchdogTest`.
