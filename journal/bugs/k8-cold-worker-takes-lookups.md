# K8: lookups are routed to a worker that is still warming up

**Cause.** Lookups avoided a worker only once it had 8 unanswered requests. A hedge cancels its slow request, so a cold worker stayed below that
and got its full share, until the hedging budget was spent. Further lookups then waited for it.

| option | verdict |
| --- | --- |
| The worker publishes that it is warming up | Not built. One that restarts under load skips its warm-up, and only requests compile its code. |
| A fixed ramp after each registration | Not built. The time to compile ranges from seconds to minutes with the cores and the load. |
| Compare each worker's share of late answers with the cluster's | **Chosen.** A worker that exceeds it by 25 points gets one request at a time. That also covers a slow disk, and changes nothing while all workers are slow. |

One of four workers was restarted on a single core under 1,000 queries per second. In one simultaneous run on a busy machine, the p99 of ID lists was 17 ms, against 46 ms on 0.3.0, which also lacks other changes.

**Coordinators.** `/health/ready` succeeded before the lookup warm-up, so a rolling restart sent full load to a cold coordinator and stopped the warm one.
It now fails during that warm-up, for at most 30 s, but only while a coordinator that started earlier is registered. One coordinator is therefore always ready.
Two coordinators were restarted in turn under 500 lookups per second from a client that follows readiness. The slowest lookup took 0.17 s, against 1.8 s before, and each restart took 7 to 10 s longer.
That is one run each on a busy machine, which was busier in the slower one. Full load on an entirely cold cluster still gave a p99 of 3.9 s.

**Refusals of a new cluster.** The gate's cold period ended at the 10,000th query, whatever the backlog, and the warm limits then refused most arrivals. Queries behind that backlog now count
as cold until it has drained, for at most 30 s, and may wait 30 s instead of 10. Four new workers and two coordinators, of 1 GB each, shared four cores with the client and a test run (load average 100 on 32 cores).
They got 350 lookups per second for 60 s, about 21,000 in all, without a warm-up:

| gate | failed queries, in each run |
| --- | --- |
| before | 2,743 and 3,767, the printed ones all refusals |
| with the catch-up (chosen) | 0 and 2,239; in the latter, tasks lost their nodes, and responses took over 30 s |
| also closed while the cold workers are saturated | 499 refusals by a full queue, in one run |

The last row may prevent the collapse of the second, but one run does not outweigh the 656 failures that led to the exemption ([K18](k18-overload-exceeds-two-seconds.md)). It is the next thing to measure, on a quiet machine.
None of this shortens the compilation; JDK 25's ahead-of-time cache of method profiles is untried.

**Open.** A cold coordinator still serves the clients that ignore its readiness, and lets them wait for up to 30 s rather than refuse them.
`QueryGateTest.admitsOrRefusesAQueryWithinTwoSecondsOnAColdCoordinator` is expected to fail.

**Tests.** `LookupLoadsTest`, `QueryGateTest.refusesNoQueryBehindTheBacklogOfAColdStartUntilItsTimeout`, `ServiceMetadataTest.isNotReadyDuringItsWarmUpWhileAnEarlierCoordinatorRuns`.
