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

A new coordinator lags by up to 6 s under 500 queries per second while it compiles, so a burst may queue for 10 s.

## Overload

With that gate, an overloaded coordinator served a quarter of its peak or less. We suspected the gate's lock and the stack trace of each refusal.
Each was about 1% of a profile. A heap histogram showed the first cause: Jetty keeps a cache of parsed headers, 100 kB for each connection,
and 10,000 connections filled 1 GB and caused full collections. The second was the refusals themselves. One costs about 75 µs, a seventh of a
lookup, so at three times the capacity they take much of the processor.

| change, in this order | effect on one core that is offered 7,000 lookups per second |
| --- | --- |
| none | 23% of the time in the collector, and 14% in admitted queries |
| No header cache; refusal on arrival, before the parameters are read; a short queue after 10 s (not measured separately) | 6% and 15%: faster refusals only brought more of them |
| At most 1,000 refusals per second for each core | below |

A delayed refusal also slows a client that repeats its request at once. Three alternating runs on an otherwise idle machine, with a coordinator on 2 cores
that is offered three times its peak. The host took processor time away in the runs with a peak below 6,000.

| | peak per second | served, of the peak, with at most 10,000 connections | with 18,000 |
| --- | --- | --- | --- |
| 1b0bcfa | 6,507, 6,261, 4,200 | 7%, 3%, 13% | 12%, 2%, 1% |
| bdb1ec6 | 6,345, 3,769, 3,979 | 85%, 90%, 65% | 39%, 62%, 67% |

Beyond 12,000 delayed refusals the others are sent at once, so a flood without any limit on its connections still halves the rate.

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

## Priority inversion

That choice of `SCHED_IDLE` was later reversed. The query log got the time of each phase, and showed slow lookups waiting on the worker before their
task began. A wall-clock profile of a new 2-core worker found the interactive threads waiting for the JVM's heap lock and compile queue lock.
A thread of low priority takes those locks too, and then waits for its turn: by the scheduler's weights, 93 ms for a `SCHED_IDLE` thread behind a merge at nice 12, 1.4 s behind
a compiler thread, and 160 ms behind 80 of its peers on two cores.

Three workers with 2 cores each and throttled disks, 100,000 wide objects, 80 scans at once and 125 interactive queries per second. These are single
runs on a machine with a load average of 30 to 100, so only large differences count.

| change | p99 of one row in ms: first run after a start | second and third |
| --- | --- | --- |
| none | 14,700 | 1,131, 613 |
| Interactive threads inherit no lowered priority, and lookups bypass the worker's virtual threads | 11,000 | 701, 457 |
| also scans at nice 12, and compilers at nice 7 | 16,800 | 663, 507 |
| instead, all bulk threads in `SCHED_IDLE`, and compilers at nice 19 | 10,800 | 616, 353 |
| the second row, scans at nice 12, a warm-up, and at most 3 scans starting at once (chosen; longer runs) | 3,000 | 518 |

- Lowering the compilers' priority was a wrong guess: the first run took 40 s instead of 27 s, and its tail remained.
- A thread that a costly task had lowered ended with an exception, and `ThreadPoolExecutor` then created its replacement from that very thread. The pool
  could thus fill with threads at nice 12, which may be why `SCHED_IDLE` scans had once seemed better.
- Limiting the starts cut a worker's stage threads from between 44 and 83 to 13, and the tail's wait for a slot from between 210 and 460 ms to 83 ms. The rest of that row's tail was
  mostly on the coordinator, which had no cores of its own.

## Classifying by bytes

A cone of 300 columns could read 64 MiB from one disk ahead of all other requests. The limit is now 16 MiB for each chunk. Estimates ignore page boundaries and
queries with `TOP`, so a task also has a budget of reads that bypass the disk's queue. Demoting it instead was rejected, because a scan ignores the rows that the ID index has found.

## The cost of a lookup

The interactive mix at 1,000 per second on narrow rows, in three alternating runs on a shared machine. Processor milliseconds for each query, without the compilers:

| | coordinator | workers |
| --- | --- | --- |
| 1b0bcfa | 1.42, 1.52, 1.44 | 1.37, 1.42, 1.41 |
| 274ca48 | 1.49, 1.49, 1.51 | 1.26, 1.21, 1.19 |

The coordinator's profile is flat: 28% is the kernel waking and switching threads, and 18% is planning. Queries now skip the gate's yield while no thread is queued,
which gained nothing measurable.
