# The cost of a lookup

## Problem
One row by ID cost over 1,000 µs of processor time against a roofline of 169. The profile was flat: a lookup woke about a dozen threads, and each ran its code with
cold caches. Parsing a stage of a few hundred bytes took about 30 µs. The same lookup costs a third as much on cores that are kept busy, so compare only equal rates.

## Transport
An echo of 500 bytes between virtual threads and a server in one process, with Poisson arrivals and no TLS. Processor µs for each call, less that of an empty call, in three alternating runs on a shared machine:

| | 1,250 calls/s | 12,000 calls/s |
| --- | --- | --- |
| one gRPC call each, with direct executors | 264, 296, 317 | 98, 114, 110 |
| one gRPC stream, whose queued messages share a write | 216, 213, 256 | 102, 102, 114 |
| pooled blocking sockets, one call at a time | 107, 131, 149 | 120, 94, 102 |

A coordinator sends a worker tens to hundreds of requests a second, so there is rarely anything to batch, and sockets win by waking fewer threads. In a burst all are equal.
A call therefore takes an idle socket, and otherwise uses gRPC. That also means that no caller waits for a connection or for a full send buffer.

The sockets implement gRPC's call interfaces and share its port, so services, firewalls and the fault tests' partitions are unchanged. A multiplexed socket was not built: its reading thread
could not run a task without delaying the next request.

## Changes
Four workers and a coordinator on a shared machine. Only the first row is a timing, of two clusters under simultaneous load; the others are the shares of a profile that the change removed.

| change | by itself |
| --- | --- |
| Sockets; the worker runs the task on the thread that read it | one row 1,841 to 1,471 µs; the mix 2,488 to 2,065 µs |
| [Plan cache](plan-cache.md) | planning from 20% of the coordinator to 8% |
| One ticking thread for hedging deadlines | 5% of the coordinator, for 1.3% |
| A connection stays registered with its selector | selectors and their wake-ups from 10.6% of the coordinator to 5.3% |
| A small last stage runs on the query's thread | two wake-ups of each sorted or aggregated lookup; not measured |
| Loops for the costliest streams | about 13% of a worker and 4% of the coordinator, less the loops |
| A gap between the read advisor's trials | advice took 5% of a worker whose files were all cached; trials now cover at most a tenth of the time |

All of them but the last, against the build before them. Both clusters had 150,000 objects and ran at the same time, at a load average of 90 to 130.
Processor time excludes the compilers. The newer build also has a few unrelated changes of the executor.

| three runs | before | after |
| --- | --- | --- |
| one row at 2,000/s, µs | 1,618, 1,213, 1,378 | 919, 792, 893 |
| its median latency, ms | 4.1, 6.1, 5.8 | 1.8, 2.7, 2.3 |
| the mix at 1,200/s, µs | 2,378, 2,486, 1,935 | 1,524, 1,483, 1,440 |

That misses the goals of 350 µs and 2.5 times less.

## What failed or was left
- **Platform threads for HTTP requests**, with virtual threads beyond 64. On a saturated machine they cost the same, and the gate refused 1,377 and 4,447 queries where it had refused none.
- **The client's scheduler options.** Over half of the benchmark client's time was in the virtual thread scheduler and its pollers. Platform pollers and fewer carriers changed nothing (506, 589 and 531 µs).
  It now sends from platform threads, and sets no timer for a buffered response: 358 and 566 µs against 771 and 707, in alternating runs at 3,000 a second.
- **A second scheduler for lookups.** `QueryExecution` is about 9% of the coordinator, and `RunningTask` with its slots and scopes about 7% of a worker. A bypass would repeat hedging, demotion and the ledger outside the simulation,
  for perhaps half of that.

The largest remaining items are the sockets' reader threads (13% of the coordinator), and parsing and compiling each stage on the worker (about 20%). [polling-scheduler.md](polling-scheduler.md) continues from there.

## Loaded replicas
Unanswered requests pile up at a paused, dead or overloaded worker before any hedge fires. New lookups avoid a worker with 8 of them, if that is over three times the mean of the others.
An absolute limit would spread chunks over three page caches whenever all disks are busy. The effect on the tail was not measured.
