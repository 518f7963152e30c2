# HANG21: an exhausted ZGC heap is detected late

**Found by** an independent test that injected a leak into a coordinator. In two runs its lookups exceeded 2 s or timed out for about 50 and 90 s before it exited.
An uncaught `OutOfMemoryError` ended the second, not `HeapWatchdog`. With G1, in one run, it recovered within about 20 s.

**Probable cause.** ZGC reports a cycle's time only at its end. Cycles took 2.2 to 11.8 s, so some of the watchdog's 5 s intervals show under 90% and reset its count.

**Open.** The sum over the last six intervals would not depend on when cycles end. That has not been tried, and there is no test.
