# Convoy policy

**Problem.** A worker must read each column once for scans that arrive at different times and differ 100-fold in cost, keep
all cores busy, and leave lookups their latency. Unless stated, figures are single runs on 32 Zen 3 cores with 505 million
cached rows; runs of one build differ by about 5%. [scan-scheduling.md](scan-scheduling.md) has since replaced the plain elevator.

## What the literature contributed
| Scheme | Lesson | Use |
| --- | --- | --- |
| Circular attach (PostgreSQL, SQL Server) | Scans that only start at the same position drift apart when their CPU costs differ. | Riders execute a slice together, so they cannot drift. |
| Elevator | Least I/O, but the costliest query sets the pace. | The base: one elevator over the union of the pending chunks. A retry is one more pending chunk. |
| DB2's grouping and throttling | Group by observed speed; each group is one more stream. | Few convoys, split by measured cost. No throttling. |
| Cooperative Scans, predictive buffer management | Reordering and eviction pay when much of the table fits in memory. | Not built: a worker caches a small part of its share. |
| QPipe, SharedDB | Shared operators let a slow consumer block the others. | Only reads, decoding and expressions are shared. Output goes to disk. |
| Blink | Many hash tables at once thrash the cache. | Queries run one after another on a batch. |

## Decisions
- **Parent and child convoys.** An object pass is 50 times shorter than a detection pass. Object scans take 1.5 s in the
  survey day, and detection scans 14 s.
- **Processor shares by rider count**, instead of equal shares. On 30 one-core workers: 40,200 to 43,400 scans per hour, and
  slowdown p95 from 67 to 50, with executor changes between the two runs.
- **Gathering and a strict outlier rule.** 80 scans started together first read 1.18-1.36 times their column union: the first
  chunks were read before the last scans attached, and ordinary scans were split off. Waiting while a burst arrives, with
  thresholds of 12x the median and 40% of the total (from 8x and 25%), gave 1.03. The two were not measured separately.
- **Scan threads load cached chunks.** With 32 scan threads in one worker, every lone detection scan took 420-660 ms whatever
  its cost, and every object scan 180 ms: one slice per 120 microseconds. Loader threads were woken under the scheduler's lock,
  and parked threads leave a lock's queue one wake-up at a time. Now the lock spins first, wake-ups follow its release, and
  loads under 2 ms need no handoff. Cheap detection and join scans fell to 130-230 ms and object scans to 37-86 ms. The three
  changes were measured together; the 80-scan mix did not change.
- **Slices of 262,144 child rows.** 524,288 took 236 s of scan thread time against 248 s for 131,072. We took the middle, since
  a slice cannot be preempted.
- **Batch size, unchanged.** In one JVM, 16,384 rows took 283 s, then 4,096 took 255 s, 8,192 took 259 s, 32,768 took 326 s, and
  16,384 again 248 s. The JVM was still warming up, so only the loss at 32,768 is certain.
- **`scan.idle_priority`.** A thread at nice 12 still finishes its time slice before a lookup runs. With `SCHED_IDLE`, the p99
  of the slowest class fell from 90 to 45 ms in one JVM (the later run was also warmer), and from 59-69 to 49 ms between two
  JVMs, at equal throughput. On 12 disk-bound 2-core workers the p99 for one row fell from 267 to 97 ms. Any busy process
  would starve the scans, so it is the default only for workers that bind beyond loopback.

## Layout and garbage collection
160 scans with lookups, before the executor's AVX2 fixes:

| Workers | Collector | Scans per hour | GC seconds, all nodes | p99 of the slowest class, ms |
| --- | --- | --- | --- | --- |
| 4 x 8 cores | G1, initial heap 96 MB | 21,151 | 15.4 | 798 |
| 4 x 8 cores | Parallel, 2 GB young generation | 24,184 | 6.0 | 135 |
| 1 x 32 cores | G1, initial heap 96 MB | 25,062 | 3.7 | 99 |
| 1 x 32 cores | G1, fixed heap, 4 GB young generation | 31,426 | 1.4 | 128 |

So nodes start with half of their heap, and a young generation of at least a quarter. One worker for each machine is best: it
compiles the code once, and its collector has all cores. A local cluster keeps three workers by default, for replication.

## Slowdown: letting expensive riders skip visits (34af341, removed)
In a closed loop nearly all 80 scans in flight read detections, and each waits for the whole convoy, so the cheapest has the
largest slowdown. A fluid model with lone times from 0.13 to 1.15 s predicted a p95 of 55 instead of 150 if each scan advanced in
inverse proportion to its lone time. So a rider that cost n times the cheapest rode one visit in n, over n revolutions of the one
elevator. Single runs of 240 scans on three 8-core Zen 5 machines with 125 million rows each; compare only within a machine:

| Machine | Policy | Seconds | GB read | p95 slowdown, detection and join |
| --- | --- | --- | --- | --- |
| 1 | every visit | 14.5 | 17 | 77, 81 |
| 1 | skipping, two runs | 14.9, 12.8 | 24 | 98, 86 and 78, 84 |
| 2 | every visit, two runs | 13.8, 12.2 | 17 | 79, 85 and 61, 61 |
| 2 | skipping, with the skipped visits aligned | 16.3 | 22 | 78, 72 |
| 3 | every visit | 10.6 | 17 | 69, 70 |
| 3 | skipping, up to 16 revolutions | 11.8 | 33 | 73, 79 |

The model was out of date: after the executor's changes, lone times span a factor of 2.5 and not 9. A rider's measured cost also
predicts its lone time poorly, since the first rider to need a column pays for decoding it. With every visit shared, the
23 templates' slowdowns had a median of 42. The sum of all response times is about 80 times the run's length under any policy,
so a schedule can only move slowdown between scans. Meeting 40 needs more shared work, not a better order.

## Outliers in a cold JVM
A disk-bound pass on a new worker read 36.7 GB for a union of 30.1 GB. The suspected cause was that kernels which were not compiled yet
made ordinary scans look like outliers. Costs are now compared in windows of 0.5 s, a task must be the outlier in 2 successive windows (10 if
chunks come from the disk), and it must take 15% of the scan threads' time. This also took a sort out of the scheduler's lock after every visit.
It was not measured separately from the warm-up ([cold-start.md](cold-start.md)).

## Short passes
An object pass takes 20 to 50 ms, which is less than the wait for a burst, so a cached parent table does not gather. A partial's
32 per-thread instances are flushed by all scan threads instead of one. Neither was measured separately.
