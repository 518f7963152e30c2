# K18: lookups exceed 2 s in an overload

**Found by** the project's own measurements, at three times a coordinator's peak rate.

**Cause.** `QueryGate` used one duration of 10 s both for how long a burst may fill its long queue, and for how long a query may wait in it.

**Fix.** A query is refused, with status 503 and `Retry-After`, once it has waited 1.5 s. A burst that needs longer now loses its excess; before, all of it was answered late.
Refusals are still paced, and so can take longer than 2 s, since [immediate ones use up the processors](../interactive-lane.md).

A process's first 10,000 queries keep the 10 s, since a new JVM catches up by itself; with 1.5 s, it refused 957 lookups of its first seconds at 1,000 per second.

The timeout passed the unit test, but not a real overload, in which no query ever timed out. The likely reason: virtual threads that block on the queue's monitor resume one at a time, each after a wait for a carrier.
The gate now hands its updates to whichever thread is applying one, and the hedging counters are atomic. A coordinator on one core of a busy machine was offered 3,000 single rows per second, once with each gate:

| gate | served | refused | p99 and maximum of the served in the query log, ms |
| --- | --- | --- | --- |
| the timeout alone | 53,917 | 435 | 3,375; 6,215 |
| also without blocking | 56,614 | 9,615 | 1,539; 2,243 |

**Test.** `QueryGateTest.admitsOrRefusesAQueryWithinTwoSecondsOfAnOverload`.
