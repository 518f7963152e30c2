# Measurements of version 0.1.0

These runs used narrow rows, and mostly cached data. They precede the streaming scan path and the linear loader.

## Performance

### Method

All figures are from single virtual machines with 32 cores (AMD EPYC, Zen 3, AVX2) on shared hosts. The release has 10.1 million
objects and 505 million detections in 1,113 chunks (29 GB), on one worker, and is cached unless stated. The version is a1dea61
unless stated. Bold figures miss their goal. [benchmark.md](../docs/benchmark.md) describes the workload and each measurement.

```sh
benchmark/tools/measure_goals.py --directory goals survey-day concurrency costly-query extraction lookups held-out verify
benchmark/tools/measure_goals.py --directory goals --repetitions 1 small-worker disk-bound unshared
benchmark/tools/measure_goals.py --directory goals skew load
bin/skyshard cluster start --dir goals/cluster --set scan.mode= --set scan.sharing= --set scan.bytes_per_second= \
  --set scan.reads_per_second= --worker-memory 18g
benchmark/tools/compare_peers.py --url http://127.0.0.1:8080 --data goals/cluster --output comparison --memory-gb 64 --seed 11
```

DuckDB confirmed all 80 scans and 1,000 interactive answers of one held-out run, and agreed to a relative 1e-4 with all 80 scans of
one list of the comparison. The other answers had only the built-in checks.

Run one worker on each machine. If the machine runs nothing else, `--set scan.idle_priority=true` lowers interactive latency; these runs do not use it.

### The survey day

240 scans, 80 at once, beside 500 interactive queries per second, in three successive runs after a warm-up:

| | Run 1 | Run 2 | Run 3 | Goal |
| --- | --- | --- | --- | --- |
| scans per hour | 55,692 | 60,358 | 65,227 | |
| interactive p99 of the slowest class, ms | 52 | 49 | 41 | 100 |
| interactive p99.9 of the slowest class, ms | 104 | 79 | 56 | 500 |
| single-row ID lookups, p99, ms | 40 | 39 | 34 | 50 |
| ID lists, p99, ms | **52** | 49 | 41 | 50 |
| scans per hour with 80 scans of the held-out templates | 24,961 | 27,267 | 28,605 | |

The held-out templates were not used for tuning. They are costlier, and a list of 80 has no refills to share its pass.
The gain over the tag `baseline` is 2.0x to 2.2x, on the same lists and client but another machine ([journal](baseline.md)).

| Over the three runs | object | detection | join | neighbor | Goal |
| --- | --- | --- | --- | --- | --- |
| median seconds | 0.8-1.0 | 8.2-8.3 | 7.7-8.3 | 0.8-1.0 | |
| median seconds alone | 0.03 | 0.18-0.20 | 0.11-0.12 | 0.06 | |
| slowdown, p95 | **42-50** | **58-83** | **88-99** | 24-34 | 40 |
| slowdown, worst | **54-113** | **61-88** | **97-124** | 28-43 | 80 |
| p95 in a fourth run | **81** | **64** | **89** | 37 | 40 |
| the same list beside a query of 94 times the mean cost | **56** | **64** | **89** | 34 | 40 |

A cheap scan waits for its whole convoy, which is why slowdown misses its limits. The costly query does not slow the others:
the list ran at 62,875 scans per hour without it, and 66,390 with it.

### Other engines

Seconds for a list of 80 scans of all templates, held-out ones included, without interactive traffic. Each figure is the median and
range of three lists, after a warm-up. Skyshard, DuckDB and ClickHouse ran on the same machine.

| | Skyshard | DuckDB 1.5 | ClickHouse 26.7, embedded | Trino 476 | Faster peer over Skyshard | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| object | 0.52 (0.49-0.56) | 0.81 (0.77-1.00) | 1.34 (1.14-1.41) | 5.4 (5.0-6.2) | **1.6** | 2 |
| detection | 4.10 (3.98-4.24) | 17.5 (16.4-18.5) | 22.3 (21.9-22.9) | 63 (63-67) | 4.3 | 2 |
| join | 2.68 (2.55-2.84) | 10.4 (10.0-11.2) | 18.3 (16.7-20.9) | 55 (54-63) | 3.9 | 2 |
| neighbor | 0.17 (0.16-0.18) | 2.80 (2.72-2.81) | 3.99 (3.49-4.17) | 7.2 (6.9-8.0) | 17 | 2 |
| all | 6.93 (6.78-7.56) | 32.4 (30.1-32.6) | 46.0 (43.2-49.2) | 132 (129-144) | 4.7 | 4 |

| One scan of each template, alone | object | detection | join | neighbor |
| --- | --- | --- | --- | --- |
| Skyshard | 1.18 (1.06-1.25) | 4.02 (3.84-4.12) | 2.71 (2.65-2.86) | 0.45 (0.42-0.50) |
| DuckDB | 1.36 (1.17-1.92) | 19.0 (18.6-23.5) | 8.40 (8.26-9.22) | 2.76 (2.73-2.83) |
| ratio (goal: 1) | 1.2 | 4.7 | 3.1 | 6.1 |

- A peer's total is its classes in turn (`--no-mix`), with 4 queries at once for DuckDB and 16 for ClickHouse. In earlier runs the
  other level was no more than 5% faster in any class, DuckDB's mixed list took 33.3 s against 33.6 s in turn, and ClickHouse's total was 42.2 s.
- Trino ran on another machine of the same type, with 8 queries at once; no other level was tried.
- Object scans miss their goal because their passes are short: a job takes about 30 ms at least, and an extraction is fsynced before it is
  downloaded. Alone, the ranges overlap, and at bf3bfba DuckDB was faster on most of the cheap object templates.

### Concurrency

One list of 160 scans, one run at each level:

| Scans in flight | 1 | 10 | 20 | 40 | 80 | 160 |
| --- | --- | --- | --- | --- | --- | --- |
| seconds | 16.9 | 10.2 | 9.9 | 9.3 | 8.1 | 7.6 |
| scans per hour | 34,166 | 56,264 | 58,360 | 61,701 | 70,941 | 76,097 |
| CPU seconds | 370 | 308 | 295 | 278 | 238 | 215 |
| GB read | 437 | 193 | 116 | 67 | 46 | 32 |

### Other goals

| Measure | Result | Goal |
| --- | --- | --- |
| 80 scans, direct I/O limited to 800 MiB/s and 4,000 reads per second, one run | 42.7 s, 1.19x one read of the column union | 1.25x |
| the same at a fifth of the size, against `scan.sharing=false`, one run each | **6.9x**: 9.2 s (**1.29x** the union) against 63.1 s; 6.2 against 43.4 GB | 10x |
| interactive p99 and p99.9 in the full-size run, from an empty page cache | **232 ms** and 457 ms for one row; **716** and **1,187 ms** for ID lists; other classes **41 to 172** and 103 to 368 ms | 100 and 500 ms |
| 10,000 ID lookups per second, three runs | p99 10 to 14 ms | 100 ms |
| `SELECT * FROM object` as Parquet, request to last byte, three runs | 533 to 645 MB/s synchronous, 526 to 541 MB/s as a job | 500 MB/s |
| the same as VOTable | 900 to 1,013 MB/s | 150 MB/s |
| a worker process of 2 GB with 32 scan threads, one run | 38,849 scans per hour; interactive p99 85 to **114 ms** | runs the mix |
| load of 101 million detections from Parquet, new JVM and second load (bf3bfba) | **2.3 and 3.4 million rows per second** | 5 million |
| one worker of 12 at quarter speed, 168 million rows, two runs (5a16cb3) | **+23% and +42%** on a pass of 2.66 s | 15% |
| a fixed grid with a 19x chunk, on the same workers (5a16cb3) | **+17%** | 15% |

- The disk limit applies to scans only; lookups compete with them for the virtual disk. [scaling.md](../docs/scaling.md) has a run with limited devices.
- An average scan reads a tenth of the column union, which limits the gain from sharing to about 7x on this mix. The unshared run at full size was
  stopped after about 250 s; the smaller one has `--objects 2000000`.
- The load spent 13 of its 30 s outside its phases, where it fsyncs the chunk files. The fsync now overlaps the writing, and chunks are now taken
  over earlier from a slow worker; neither was measured again here. The grid also has several times as many chunks as the default map.

### Roofline

| Resource | Demand of 80 scans | Least time | Measured |
| --- | --- | --- | --- |
| disk at 800 MiB/s | 30 GB | 36 s | 43 s |
| memory, at an assumed 50 GB/s | 30 GB read | 0.6 s | |
| processors | about 55 ns per detection row, estimated from isolated AVX-512 loops | 0.9 s | 4.4 to 5.2 s in the survey day, or 280 to 330 ns per row |

Cached scans are bound by the processors: the survey day keeps 27 to 28 of the 32 cores busy, and garbage collection takes 3% of the time or less.

## Scaling and sizing

### Hardware and method

The measurements ran on shared AMD EPYC virtual machines, whose processors differ in speed by up to a factor of two. Their
network is a tunnel that uses the machines' own cores, with a round trip of 2 to 4 ms and about 215 MB/s for one connection.
All traffic used TLS.

| role | machines |
| --- | --- |
| 3 coordinators (`--memory 4g`) and 3 metadata members | 3 with 8 cores and 32 GB |
| workers with `--cores 1 --memory 2600m` (a 2 GB heap), three to a machine | 4 cores and 16 GB each |
| the client | 1 with 8 cores |

Releases come from `skyshard release generate`, with three replicas on different machines, and fit the page cache.

### Weak scaling

Each worker scans 10 million detections and 200,000 objects, so perfect scaling keeps the scan rate constant. The command is
`skyshard benchmark --no-extractions`: 240 scans, 80 at once, beside 500 interactive queries per second. Each column gives the
median and range of four runs after three warm-up runs, with `scan.idle_priority` and `scan.warm_up`. No query failed, and no built-in
check found a wrong answer.

| | 30 workers | 99 workers | 300 workers |
| --- | --- | --- | --- |
| detections | 301 million | 1.0 billion | 3.0 billion |
| scans per hour | 80,900 (75,800 to 84,300) | 82,500 (78,100 to 86,600) | 75,000 (71,400 to 80,100) |
| share of linear throughput (goal: 85%) | | 102% | 93% |
| scans per hour in the first run after a start | 38,400 | 39,400 | 34,100 |
| p99 of one-row ID lookups | 46 to 107 ms | 86 to 129 ms | **177 to 300 ms** |
| p99 of cones | 40 to 112 ms | 69 to 137 ms | **172 to 259 ms** |
| p99 of ID lists | 69 to 121 ms | 95 to 167 ms | **161 to 273 ms** |
| slowdown, p95 and worst (one run) | 37, 47 | 35, 45 | 29, 39 |
| time to generate the release | 89 s | 91 s | 95 s |

**The goal of an interactive p99 of 100 ms is missed** in most runs, and in all at 300 workers. Without scans it is 17 to 31 ms there. The
delay affects all classes alike; the suspected cause is the bursts of task requests in the coordinators' network tunnels.
Coordinators need at least 4 cores for this load: with 2, they were overloaded after a start and some lookups timed out.

On an earlier build at 300 workers, the first and last worker finished one costly scan after 3.6 and 9.3 s (6.8 and 8.7 s at 30
workers). A coordinator used 29 to 53 processor seconds for a run, received up to 30 MB/s and sent up to 77 MB/s.

With extractions, an earlier build ran the 300-worker mix at 16,600 to 20,600 scans per hour: the results grow with the
catalog, and one client downloads all 3.4 GB of them.

On that build and 3.0 billion rows, the generator's totals and three queries (a filtered aggregate, an object-detection join and per-object
statistics) equalled DuckDB's results over all 5,592 chunk files.

### Failures at 300 workers

On an earlier build, one run of the whole mix had all of these within 35 s: a disk slowed to 5 MiB/s, a machine paused for 10 s, two machines
partitioned for 12 s, a coordinator killed, a release published and a machine destroyed.

| measure | result |
| --- | --- |
| scan results | all 240 identical to those of a run without faults; no query failed |
| duration | 113 s, against 52 s without faults |
| p99 of interactive queries in the worst 10 s | 1.6 s; the slowest single query took 11.8 s |
| time to restore three replicas after the machine was destroyed | 95 s, of which 60 s is `repair.delay` |

Separately, killing one worker about 8 s into a lone scan gave passes of 9.0 and 9.5 s, against 9.3 and 9.5 s without a failure.

### A slow worker

Twelve workers on machines with 2 cores held two replicas of 505 million detections. A pass of 80 scans took 6.2 to 7.0 s (four runs).
With one worker stopped for three quarters of the time it took 6.4 to 7.7 s (six runs), and the median was 5% longer.

### 1,000 workers

Ten workers with `--memory 1300m` ran on each of 100 machines, on 1.0 billion detections. This tests the protocols and not the speed:
the JVMs were cold and had 0.4 cores each. The 80-scan mix, with 100 interactive queries per second, finished in 66 s without a failure.
A GROUP BY into 80 million groups, exchanged through relays, took 40, 16, 12 and 7 s in successive runs, and its counts summed to the row count.
On an earlier build, all workers registered within 32 s of a restart, and the queries above equalled DuckDB's results.

| after that GROUP BY, in a separate run | sockets | threads | resident memory, without mapped files |
| --- | --- | --- | --- |
| worker, median and maximum | 16, 595 | 49, 84 | 515 MB, 724 MB |
| coordinator | 2,008 | 78 | 1.2 GB |
| metadata member | 363 | 57 | 238 MB |

[metadata-scale.md](../docs/metadata-scale.md) measures 1,000 workers at 200,000 chunks.

### Limited disks and production density

The same twelve workers ran with `scan.mode=direct`, an emptied page cache, and disks limited to 100 MiB/s and 2,000 operations per
second. In two runs, 80 scans read 28 GB in 25.0 and 25.1 s, which is 1.12 times what the disks need. Beside them, 500 interactive
queries per second had a p99 of **221 to 616 ms** by class in one run and **316 to 1,140 ms** in the other, against a goal of 100 ms. Lookups
queue behind scan reads, and these coordinators had only 2 cores.

The figures for dense regions are from an earlier build.

| query, alone, three runs | density per square degree | cluster | result | time |
| --- | --- | --- | --- | --- |
| cone of 30 arcsec | 1 million | 4 workers with 4 cores | 111 objects | 21 to 29 ms |
| pairs within 10 arcsec in a cone of 0.7 degrees | 1 million | the same | 11 million pairs | 84 to 98 ms |
| cone of 30 arcsec | 20 million | 30 workers | 4,363 objects | 14 to 32 ms |
| pairs within 10 arcsec in a cone of 0.1 degrees | 20 million | 30 workers | 305 million pairs | 0.38 to 0.55 s |

### Sizing model

Everything in the last column is a **prediction**, for 40 billion objects and 2 trillion detections in 600 TB, on 300 workers
that each have 32 cores and read or write 2 GB/s.

| quantity | model | check | prediction |
| --- | --- | --- | --- |
| processor time of the 80-scan mix | detections x 380 ns / cores / efficiency | fitted at 30 workers; efficiency 1.0 at 99 and 0.93 at 300 | 1.5 minutes |
| disk time of a pass | 1.15 x bytes of the columns read / total bandwidth | fitted to the run with limited disks | 19 minutes for all columns |
| a pass | the greater of the two | | 19 minutes; 19 s for each 10 TB of columns that a lone scan reads |
| disk for each worker | bytes x replicas / workers, plus spill space | | 6 TB |
| ID index | 6 to 16 bytes for each object and replica | 6.0 bytes on generated IDs; 16 is the size without encoding | 240 to 640 GB |
| load | the greater of rows / (270,000 per second and core) and 8 x bytes / total bandwidth | the rate is from 16 cores ([loading.md](../docs/loading.md)); the factor 8 (input, shuffles, replicas) is unchecked | over 2 hours, if the input's file system keeps up |
| repair of one worker | `repair.delay` + its bytes / (receiving workers x `repair.bytes_per_second`) | predicts 61 s where 95 s were measured, the rest being detection and verification | 80 minutes with 20 receivers at the default 64 MiB/s |

The processor model assumes the benchmark's queries and cached data. Wider rows than the generator's add decoding time, and no
load of more than 51 million rows from files has been measured.
