# The interactive lane under costly queries and overload

## Problem

100 jobs that aggregated a self-join of `visit` counted as interactive, because the classifier saw only chunks. Each held one of a
worker's few first-in, first-out threads for a second before its demotion, and the lookups' p99 rose to 8.8 s. An overloaded coordinator
queued everything on its virtual threads' carriers, timed out its own probes, and reported "no reachable replica".

## Options

| option | outcome |
| --- | --- |
| Estimate the pairs of joins, and the rows of sorts and aggregates, over small tables | Chosen. Estimates can be wrong, so it is not enough by itself. |
| Fair slots for users | Chosen, with the queue that already admits scans. It does nothing for a local cluster, where all users are `anonymous`. |
| Demote after 20 ms instead of 1 s | Not built: a lookup in a new JVM needs more than that for class loading, and would become a scan. |
| After 20 ms, keep the task but take its slot and lower its thread's priority | Chosen. It loses no work. The thread ends afterwards, since a process cannot raise a priority again. |
| A limit on the queries in flight on a coordinator | Not built: lookups that wait 15 s for a dead replica would hold the permits, and at 300 operations per second healthy ones would too. |
| A limit on the new queries that wait for a carrier | Chosen. It closes only when the coordinator's own processors are the bottleneck. |

A new coordinator lags by up to 6 s under 500 queries per second while it compiles, so a burst may queue for 10 s; only a lasting
overload shortens that to 1 s.

The joins are solved ([figures](../docs/performance.md#costly-queries-and-overload)). Overload now gives only the right error, but the served
rate falls to about a quarter of the peak. We did not profile it. By reading, arrivals and refusals share the carriers' queue with admitted queries, and
each round of that queue admits only three of one user. Refusing before the request gets a virtual thread is the next thing to try.

## The tail on the production profile

Twelve workers with 2 cores and limited disks; the `science` templates beside 500 interactive queries per second; single runs in this order.

| change | p99 of one row | p99 of ID lists |
| --- | --- | --- |
| none (G1; scan threads at nice 12) | 213 ms | 407 ms |
| ZGC on all nodes, two runs | 210 and 267 ms | 376 and 410 ms |
| also `SCHED_IDLE` for scan threads | 98 ms | 240 ms |
| also the optimizing compiler at nice 12 | 96 ms | 234 ms |

The first guess was the collector, since G1 paused for up to 139 ms on a worker and 125 ms on a coordinator. ZGC showed that it was
wrong. Queries on `visit`, which read no disk, had the same tail as lookups, which pointed to the processors. With `SCHED_IDLE`, a
coordinator's own p99 was 20 to 42 ms in most 10 s windows, and 58 to 202 ms in the others.
