# K18: lookups exceed 2 s in an overload

**Found by** the project's own measurements, at three times a coordinator's peak rate.

**Cause.** `QueryGate` used one duration of 10 s both for how long a burst may fill its long queue, and for how long a query may wait in it.

**Fix.** A query is refused, with status 503 and `Retry-After`, once it has waited 1.5 s. A burst that needs longer now loses its excess; before, all of it was answered late.
Refusals are still paced, and so can take longer than 2 s, since [immediate ones use up the processors](../interactive-lane.md).

**Test.** `QueryGateTest.admitsOrRefusesAQueryWithinTwoSecondsOfAnOverload`.
