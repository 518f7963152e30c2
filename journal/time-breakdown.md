# Where the survey day's time goes

**Size.** This is not the full size of 300 workers and billions of rows: no cluster was available. One virtual machine with 32 cores (AMD EPYC) ran 12 workers of `c2057d15`,
each pinned to two cores, with two replicas of 8 million objects and 400 million detections (18.7 GB each), which its disk just held. Two coordinators, three metadata members,
the client and the sampler shared the other eight cores. The network was loopback, and all files were in the page cache. The second column emulates a disk with `scan.bytes_per_second=60m`.

```sh
benchmark/tools/measure_time.py --directory time --loads 240,80,500 80,80,500 80,80,500 80,80,500 400,400,5000 80,80,500 -- --worker-memory=3g --coordinator-memory=4g
benchmark/tools/measure_time.py --directory time --loads 160,80,500 80,80,500 80,80,500 -- --set scan.bytes_per_second=60m
```

Each column is one run of the `main` templates, with all scans submitted at once. Times are seconds from the start, sampled every 0.2 s, and given as half / 90% / last.

| | 80 scans, 500 queries/s, cached | the same, limited reads | 400 scans, 5,000 queries/s, cached |
| --- | --- | --- | --- |
| **time** | 4.7 (others: 4.8, 4.3) | 26.3 (another: 26.6) | 24.9; **42,639 interactive queries failed** |
| **limit** | 1.5 | 24.8 | 6.8 |
| time over the limit | 3.1 | 1.06 | 3.7 |
| workers: first read | 0.2 / 0.2 / 0.2 | 0.2 / 0.2 / 0.2 | 0.8 / 0.8 / 0.8 |
| workers: last read | 4.3 / 4.3 / 4.5 | 25.8 / 26.2 / 26.2 | 21.5 / 22.4 / 22.4 |
| workers: last write of a result | 4.5 / 4.5 / 4.7 | 26.2 / 26.4 / 26.4 | 24.3 / 25.0 / 25.0 |
| scans: result downloaded | 1.7 / 4.5 / 4.7 | 2.5 / 25.9 / 26.3 | 9.6 / 23.3 / 24.9 |
| long tail of the reads | 0.2 | under 0.2 | under 0.2 |
| one row by ID, median and p99, ms | 4, 26 | 2, 10 | 6,212, failed |
| the slowest interactive class's p99, ms | 39 | 27 | failed |
| **workers' cores until 90% had read all, %** | | | |
| computing, in all | 94 | 27 | 94 |
| of that, scan threads | 71 | 10 | 52 |
| of that, the JVM's compilers | 12 | 4 | 14 |
| of that, sending and receiving (RPC threads, with the lookups that they execute) | 7 | 4 | 15 |
| of that, storing results | 2 | 1 | 3 |
| waiting for the real disk | 0 | 0.4 | 0.1 |
| idle during a pass | 5 | 70, for the read limit | 3 |
| idle between tasks | 2 | 2 | 3 |
| why the last were last | No worker stood out: each used 8.0 to 8.8 processor seconds. The last scans were extractions. | More bytes: the last read 1.63 GB, and the first 1.52. | All were saturated. Merging and storing 400 results took the last 2.5 s. |

**The limits.** With cached data, it is the [estimated](fused-loops.md#roofline) 90 ns for each detection and 80 scans, on 24 cores. That estimate uses measured loops and assumed counts, and omits
the lookups. For 400 scans, its 10 ns of decoding count once and the other 80 five times. With limited reads, it is one read of all 18.7 GB at 12 times 60 MiB/s; a list that needs fewer columns has a lower limit.

**Answers.** DuckDB confirmed one scan of each template and 1,000 interactive answers of the cached run of 4.3 s. The other runs had only the benchmark's own checks, whose count of wrong answers was not kept for the overloaded one.

## What it shows

- **Limited by reads, as at production size, the pass is within 6% of one read of the data.** It read 18.9 GB, and has no tail. Only fewer bytes would help.
- **Cached, the workers are busy, so each must do less.** Scan threads take about 180 ns for each detection, twice the estimate. Neither a tail nor coordination matters at 12 workers.
- **Compilation is the hard case after a start.** Workers of two cores on loopback do not warm up. Their first 240 scans took 36.9 s, 2.6 times the warm time, and the compilers had 40% of the cores. They still had 8% after 900 scans.
- **Ten times the lookups overload the eight shared cores.** The failures that were printed were refusals by a full queue. By the coordinators' logs, accepted queries took 0.1 to 0.3 s at the median
  and at most 1.3 s at the p99 of each 10 s, so most of the client's 6 s passed before a coordinator timed them. The client's backlog was not separated from the coordinators' connection queues.

One machine cannot show full links, slow machines, faults or the coordination of hundreds of workers. [At 450 workers](scaling-450.md), scans shared half as many reads, for an unknown reason; that needs this table on a cluster.
