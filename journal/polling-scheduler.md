# Running lookups on the threads that poll

## Problem
After the changes of [lookup-path.md](lookup-path.md), one row by ID still woke four threads on its coordinator: Jetty's selector, a carrier, the worker socket's reader, and another carrier.
Selectors, readers and parking carriers were 31% of that profile. The rest was flat, because successive lookups ran on different carriers, each with cold caches.

## Options
| option | verdict |
| --- | --- |
| A second, callback-driven path for lookups | Not built. It would repeat authentication, admission, hedging and cancellation. |
| A platform thread that reads its own reply | Not built. It must first hand the selector to another thread, and cannot wait for a hedge as well. |
| Virtual threads on carriers that also poll the sockets | Chosen. The blocking code is unchanged, and at a few thousand lookups a second one thread runs all of it. |

JDK 25 has no public way to give a virtual thread a scheduler, so `PollingScheduler` calls the constructor of `java.lang.VirtualThread`, and nodes run with `--add-opens`. A move to another JDK must check that class.
Routes other than `/tap/sync`, request bodies over 16 KiB, synchronous scans and results of over 8,192 values move to the JDK's scheduler. Any other long step, such as planning a new shape or hashing a password,
delays further requests by up to 3 ms, until the timer adds a carrier.

## Results
Two clusters of 150,000 objects under simultaneous load on a shared machine, 2,500 single rows a second, two successive samples: the coordinator took 309 and 286 µs for each row, against 619 and 549.

On an idle machine of 32 cores, with 4 workers, 2 coordinators, 1 million objects, 5,000 queries a second and `scan.warm_up=false`. Each row is one run, in processor µs for each query.
The totals include the compilers, which still took 160 to 330 µs in the mix.

| | one row | its coordinator's threads | its workers' socket threads | the mix |
| --- | --- | --- | --- | --- |
| before | 869 | 500 | 286 | 1,445 |
| this scheduler, and the small changes below | 601 | 291 | 220 | 1,074 |
| the same, each node's lookup threads pinned to one core | 418 | 216 | 166 | |
| the second row with G1 on coordinators | 537 | 259 | 227 | 960 |
| G1, compact object headers and `FreqInlineSize=325` | 501 | 238 | 199 | 1,026 |

The small changes were not timed separately. Their shares of a profile were 4% of a worker for a failed read and a poll before each request, up to 5% for trials of read advice, and 4% of a coordinator for resuming socket readers.
A worker's socket returns to polling once a virtual thread has written to it, as after a queued task.

A second machine, one run each, with ZGC on coordinators:

| | one row at 5,000/s, µs | at 20,000/s, µs | its p99, ms | failures of the mix at 4,000/s on new processes without a warm-up |
| --- | --- | --- | --- | --- |
| before | 850 | 764 | 370 | 15,309 |
| after | 533 | 516 | 1,523 | 21,602 |

At 35,000 and 50,000 rows a second no query failed, but the p99 was 3.8 and 3.4 s with over half of the cores idle. The client allows 10,000 pending queries, so most of that backlog had not been sent.
The likely cause is that its 256 senders rendered their SQL under one lock; these runs preceded `QuerySchedule`. With G1, 128 sockets for each worker and a backlog threshold 16 times higher, 47,297 queries failed at 35,000 a second.

## What failed or was left
- **A deadlock.** The polling thread blocked on a monitor of the selector, behind a virtual thread that was closing a socket and needed a carrier. The timer now runs while any task is queued, and adds one.
  For the same reason, registrations run as plain tasks: at 18,000 rows a second, virtual threads had waited up to 50 ms for those monitors.
- **Pinning** gained about a quarter, which shows how much of the cost is cache misses. It was not kept: a pinned thread waits for whatever else runs on its core, and the threads that it creates inherit its affinity.
- **Caching compiled stages on workers.** Parsing and compiling are about 15% of a worker, or 7% of a lookup. Kernels are specialized for their constants, so a cache needs parameters in the plan format and in the expression graph.
- **A thread dump crashed the JVM** once (`jcmd Thread.dump_to_file`, Temurin 25.0.3, in `GetThreadSnapshotClosure`), while thousands of virtual threads were starting and ending. Whether the JDK's own scheduler is affected too was not tested.
