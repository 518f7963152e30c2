# Convoy policy

**Problem.** A worker must read each column once for scans that arrive at different times and differ 100-fold in cost, keep
all cores busy, and leave lookups their latency. Unless stated, figures are single runs on 32 Zen 3 cores with 505 million
cached rows; runs of one build differ by about 5%.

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
  JVMs, at equal throughput. It is off by default because any busy process would starve the scans.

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

## Not solved
- **Slowdown.** In a closed loop nearly all 80 scans in flight read detections, and each waits for the whole convoy. A join that
  takes 0.13 s alone has a slowdown above 100. Making lone scans faster raised join p95 from 43 to 72 at the same convoy time. With
  equal shares, slowdown is 80 times a scan's shared cost over its cost alone, and that ratio is about one half, so cost tiers
  could at best approach 40, while reading every column once for each tier. We kept the single read.
- **Cold JVMs.** The first 80 scans take 15 s instead of 9 s. See [cold-start.md](cold-start.md) for what was done later.
