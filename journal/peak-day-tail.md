# What queues lookups on the peak day

## Problem
With 400 scans and 5,000 interactive queries per second on 32 cores, 0.3.0 had a worst p99 of 653, 759 and 895 ms. Without scans it was 4 to 18 ms.

## Method
`measure_peak_day.py` on otherwise idle virtual machines, with each thread's running and waiting time from `/proc/PID/task/*/schedstat`, the
JVM's safepoint log, and the query log's phases. Every row is one run. Each table is another machine, and the host took processor time away in the rows marked *.

Between 60 and 99% of a slow lookup was `admission`: the wait for one of the coordinator's 8 carriers. It came in waves, whenever a pass ended and hundreds of jobs
were completed, downloaded and submitted together. The carriers themselves waited 2.5 times as long for a core as they ran, although scan threads have nice 12.

## Options
Before the changes to the lookup path:

| change | thousand scans per hour | worst p99, ms | median of one row, ms |
| --- | --- | --- | --- |
| none | 171 | 795 | 38 |
| all nodes in one session | 183 | 1,079 | 43 |
| one session, ZGC | 165 | 731 | 57 |

| change | thousand scans per hour | worst p99, ms | median of one row, ms |
| --- | --- | --- | --- |
| 24 carriers | 211 | 608 | 46 |
| `SCHED_IDLE` scans * | 111 | 258 | 7 |
| `SCHED_IDLE`, one session * | 68 | 852 | 17 |
| nice 19 with a slice of 6 ms, one session, 24 carriers | 150 | 710 | 17 |
| `SCHED_IDLE`, one session, 24 carriers, ZGC | 143 | 172 | 6 |

With the plan cache, plain sockets and the cheaper client. The carriers were raised on all nodes:

| change | thousand scans per hour | worst p99, ms | median of one row, ms |
| --- | --- | --- | --- |
| 32 carriers | 150 | 274 | 12 |
| **32 carriers, `SCHED_IDLE`** * | 133 | 85 | 4 |
| the same, a young generation from 256 MB and tenuring after one collection | 147 | 218 | 4 |
| the same as the second, with ZGC | 202 | 146 | 3 |

`SCHED_IDLE` alone, at an intermediate commit, gave 189,000 and 345 ms, against 178,000 and 1,465 refused lookups.

- The first guess was wrong. `setsid` gives each node a scheduling group, so nice values do not apply between processes, but one session gained nothing.
  Only `SCHED_IDLE` helped, probably because the kernel then treats a scanning core as idle when it places a woken thread.
- Neither change suffices alone: carriers that get no core are useless, and 8 carriers that do are still filled by jobs.

## Choice
Coordinators of 4 cores or more get 4 carriers for each core. Workers of 4 cores or more that bind to loopback, and so share their machine, run scans in `SCHED_IDLE`. Only
8 cores were measured; smaller and dedicated workers keep nice 12, because of the priority inversion in [interactive-lane.md](interactive-lane.md).
Lookups take a third or more of the machine, so serving them first can cost scans.

## The collector
One machine, 1 million objects, and two successive runs on a new cluster for each row. Pauses are those of all safepoints, summed over a role's processes.

| ZGC on | thousand scans per hour | worst p99, ms | pauses of coordinators, ms | of the client | of workers |
| --- | --- | --- | --- | --- | --- |
| nothing * | 231, 257 | 680, 477 | 550, 505 | 294, 219 | 1,408, 996 |
| **coordinators and the client** | 251, 297 | 185, 195 | 212, 57 | 10, 6 | 1,333, 1,209 |
| also workers | 222, 256 | 329, 441 | 139, 162 | 75, 9 | 573, 195 |

The host took 3 to 4% of the processor time in the first row, and under 1% in the others. Coordinators and the client were not changed separately. The coordinators' processor time was the same with both collectors.

Coordinators with 4 cores and 4 GB of heap or more then used ZGC, until [the last section](#the-client-and-the-sessions). Smaller ones keep G1, since ZGC has no compressed pointers and collects on spare cores. Workers keep G1: a hedge avoids a paused one, and ZGC cost them 16 to 19% more processor time.
`HeapWatchdog` counts ZGC's major cycles only while the old generation fills 80% of the heap.

In the second row, the slowest 2% of the queries in a coordinator's log took 23 and 44 ms on average, far less than the client's p99. That sample omits the run's first second or two. The rest of the tail is therefore
at the start, in the client, or before a request's handler. The client now starts its threads before its schedule; the effect was not measured.

## Faults
Single runs, with the kill after a fifth of 2,000 scans.

| killed | ZGC on | p99 of the worst 10 s, ms | failed queries |
| --- | --- | --- | --- |
| a worker | coordinators and the client | 291 | 0 |
| a coordinator | also workers | 1,308 | 463; the first was refused as overloaded |

On the surviving coordinator the slowest 2% waited 273 ms at the gate, but executed in 5 ms. At 35,000 single rows per second without scans, those were 113 and 4 ms. The gate admits about one query for each slot and wait for a carrier,
so one user's 12 slots limit the rate once jobs, which do not pass the gate, make that wait a few milliseconds. The gate now adds slots, up to 32 times as many, while the wait is under 10 ms, and its queue grows with the heap.
The gate's [monitor](bugs/k18-overload-exceeds-two-seconds.md) may explain those waits too.

## Result
Successive single runs with all of these changes, on another machine and 1 million objects. The host took 9% and 4% of the processor time in the first two.

| run | thousand scans per hour | worst p99, ms | worst 10 s, ms | failed queries |
| --- | --- | --- | --- | --- |
| no fault | 207, 253 | 713, 205 | 713, 226 | 0, 0 |
| the metadata leader killed | 294 | 137 | 160 | 0 |
| a coordinator killed | 276 | 289 | 338 | 0 |

Without a fault, the slowest lookups came in the first seconds, when a new client submits 400 jobs at once. After the first second, no lookup of the second run took over 130 ms.

Single rows without scans were worse than with G1 and the old gate on the first machine. They cost 891 µs against 793 at 5,000 per second. At 35,000 per second the median was 628 ms against 47, and 34,722 failed against 19,347, which had all been in the client's warm-up.
The queue had moved from the gate to the calls to workers: the slowest 2% had round trips of 1,167 ms, of which 27 ms were on the worker. The machine, ZGC and the added slots were not separated.
The gate sees only the carriers, so it may need to count the calls in flight too.

## The client and the sessions
A patched client logged when each query was due, sent and answered, and those were joined with the query log. With 1 million objects and 800 scans, the slowest 2% had spent 267 to 559 ms **before the client sent them**, and 2 to 22 ms on a coordinator.
One client thread generated and dispatched all queries, and fell behind whenever it got less than its needed share of a core. Linux shares the cores equally between sessions, and nine nodes had nine. So even `SCHED_IDLE` scans
competed as equals with the client and the coordinators, whose carriers waited 4.5 times as long as they ran. Successive runs on one cluster get warmer, so compare equal positions:

| old client | thousand scans per hour | worst p99, ms |
| --- | --- | --- |
| a session for each node; runs 1 and 3 | 254, 298 | 566, 290 |
| the client without its optimizing compiler; run 2 | 269 | 403 |
| the workers' sessions at nice 7; run 4 | 260 | 173 |
| nodes and client in one session; runs 1 and 3 | 235, 315 | 278, 90 |
| the same with G1 on coordinators; runs 1 and 2 | 275, 296 | 99, 109 |
| **the nodes in one session and the client in another**; run 4 | 324 | 30 |

The workers' pauses were a wrong lead. They reached 510 ms, but hedges hid them: the last row had one of 227 ms. In one session, `SCHED_IDLE` threads take longer to reach a safepoint (up to 378 ms against 88).

`cluster start` now starts its nodes in one session; a node that a later command starts gets another. Each of the client's senders takes its next query itself. With both, on another machine, with 1,200 scans in runs 1 and 2 of a new cluster:

| coordinators, scan threads | thousand scans per hour | worst p99, ms | worst 10 s with a coordinator killed, ms |
| --- | --- | --- | --- |
| ZGC, `SCHED_IDLE` | 202, 284 | 205 (the host took 7% just before), 26 | 2,626 |
| **G1, `SCHED_IDLE`** | 245, 291 | 38, 68 | 140 |
| G1, nice 12 | 295, 349 | 50, 48 | not run |

No query failed. Coordinators therefore use G1 again: their carriers ran 88 s against 115 with ZGC, which had also lost [on separate machines](scaling.md). The cause of the 2,626 ms is unknown.
Nice 12 looks better still, but was measured on one cluster only, without faults and before the [polling scheduler](polling-scheduler.md).

The senders first shared the generator through a monitor, which limited the client to about 20,000 queries per second. They now take queries from a buffer without a lock.

## The peak on limited disks
On 300 workers, the peak's p99 was 293 ms for one row and 587 ms for ID lists. This is one of those machines at a third of its size ([emulated-disks.md](emulated-disks.md)):
68db5a18, three workers, 800 scans with 400 at once, and 50 lookups per second, which is each worker's real rate. The coordinator and the client shared its 4 cores. Single runs, in this order:

| disks | p99 of one row, ms | of ID lists | disk stalls | reads in the last task of the slowest 2%, ms |
| --- | --- | --- | --- | --- |
| one for all three | 87 | 211 | 219 | 14 |
| one each | 52 | 223 | 40 | 2 |
| one for all three | 72 | 211 | 414 | 20 |
| the same after a restart, with a young generation from 48 MB and tenuring after one collection | 119 | 519 | 622 | 14 |

The slowest 2% of the third run, joined with the safepoint logs, by the cause of over a third of each lookup's time:

| cause | lookups | detail |
| --- | --- | --- |
| a read | 33 | The disk's throttle stalls a lookup too. Three pacers that each probe for a higher limit caused 5 to 10 times as many stalls. |
| delivery | 15 | `SELECT *` of an ID list takes 12 ms of processor time on workers and 11 ms to deliver at the median, and 80 to 130 ms among busy threads. |
| a collection on the coordinator | 12 | 1.3% of the time, 47 ms at the median and up to 151. No hedge avoids it. |
| a collection on a worker | 10 | 1.1 to 2% of the time, about 50 ms at the median. |
| none of these | 33 | Probably waits for a core. |

Admission, planning and the workers' slots together took under 2 ms. `LookupOrderTest` shows that lookups need no scan thread, scan slot, turn in the disk's queue or job's carrier.
It fails if the classifier makes them scans, if their reads enter the queue, or if `/tap/sync` leaves the polling scheduler.

The smaller young generation was a wrong guess. It halved the median pause, but the processes were paused four times as long in all. Those JVMs were also colder.

One machine thus shows a third of the real tail, and nothing was changed for it. What is left, in order:
1. One pacer for all processes that share a disk, or one worker process for each disk.
2. The coordinators' pauses at full size, which the benchmark now prints. If they exceed 1% of the time, they alone set the p99.
3. The hedging budget. A refused hedge waits for ten delays, up to 400 ms, and a slow request is charged even if no other replica remains. `refused_hedges` shows whether that happens.
4. A coordinator has 1,024 sockets for 300 workers. Other requests use gRPC, whose event loops on the worker also parse the scans' tasks. This was read from the code only.
