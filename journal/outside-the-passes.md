# Processor time outside the passes

## Problem
With 400 cached scans of long light curves, the passes take only about half of the nodes' processor time. The aim was to remove the largest other items.
**No gain in throughput was found.** What gained is the length of a coordinator's collections at 300 workers.

## Where the time goes
`measure_threads.py` on a default cluster with `scan.warm_up=false`, on 32 otherwise idle cores with AVX2. Figures are the medians of three alternating runs, in ms for each scan.
Wide is `release generate --wide --objects 400000`, with 800 `science` scans, 80 at once, beside 500 lookups per second, after 1,200 scans. Deep is `--deep --objects 64000`, with two lists of
400 `main` scans at once, after 1,200 more. 6d3f5d68 still had the generated loops. The answers were not compared with DuckDB's.

| | wide, 68db5a18 | wide, 6d3f5d68 | deep, 68db5a18 | deep, 6d3f5d68 |
| --- | --- | --- | --- | --- |
| thousand scans per hour | 273, 306, 332 | 340, 326, 290 | 476, 526, 491 | 441, 506, 533 |
| cores that the nodes used | 24 | 23 | 24 | 21 |
| all nodes | 307 | 279 | 184 | 159 |
| scan threads | 169 | 145 | 124 | 98 |
| compilation, all roles | 37 | 34 | 11 | 13 |
| coordinators' virtual threads, mostly jobs | 21 | 20 | 12 | 12 |
| workers' file calls and gRPC | 17 | 18 | 12 | 12 |
| lookups, on workers and coordinators | 19 | 19 | | |
| metadata members, without compilation | 13 | 13 | 5 | 5 |
| workers' `stage` threads | 8 | 9 | 6 | 5 |
| workers' collector | 2 | 2 | 4 | 5 |

Sealing and merging the threads' states is a tenth of the scan threads' samples with `main`, and an eighth with `science` (async-profiler, two workers with 16 threads on a busy machine).
Below those rows the profiles are flat: no Java method in sealing or in the `stage` threads has over 1% of a worker's samples. Planning is the largest part of a job on a coordinator, and a seventh of it.
A coordinator's job takes 5 ms [once it is compiled](job-bursts.md), which took 18,000 jobs there. So about 20 of the 60 ms outside the scan threads belong to a young cluster, and
none of the rest grows with the rows of a scan, except the exchanges. Halving all of it would gain 1.2 times.

**Idle cores.** A list of 400 takes 2.8 s, with a fifth of the cores idle on average. `--timeline` shows four phases:

| share of the list | what runs | idle cores |
| --- | --- | --- |
| 30% | submissions and object scans; the coordinators use up to 11 cores, and the new client's JVM about 5 | 2 to 9 |
| 35% | the detections' pass on all workers | 1 to 5 |
| 15% | that pass on one or two workers | 5 to 20 |
| 20% | merges, storing results, downloads | 5 to 12, and 25 at the end |

## The suspected regressions
The [0.94 on wide rows](scan-assignment.md#cached-data) did not repeat with the `science` templates: the ratio of medians above is 1.06, and one build's runs differ by 20%. The held-out templates were not run.
That spread also exceeds the [5% of 0.5.0](cost-of-fixes.md), whose commits were not bisected. Three runs of 3 to 10 s cannot resolve either.

## A coordinator's pauses
`MetadataLoad --coordinators 1 --workers 300 --chunks 6468 --scans 133 --pass-seconds 20 --loop-scans 3000`, with 500 lookups per second. The coordinator had 2 cores and 4 GB of a busy machine, and
received 7,000 partials a second, which is several times a real peak's rate. It allocated 130 MB/s, of which lookups were a fifth. A tenth of that, the tasks and partials of running scans, survived a young collection, and was copied in two.
Single runs, over about a minute of the loop:

| | pauses | median, longest, ms | paused | p99 of lookups in successive 10 s, ms |
| --- | --- | --- | --- | --- |
| before | 7 | 253, 279 | 2.6% | 83, 228, 291, 201, 323 |
| a young generation from 64 MB, and `MaxTenuringThreshold=1` | 106 | 56, 162 | 11.8% | overloaded |
| **`MaxTenuringThreshold=0`, and no bitmap in a ledger's entry** | 13 | 93, 167 | 1.8% | 169, 153, 141, 122, 78 |

The two changes of the last row were not run separately. The bitmaps were 7 of the 23 objects of a partial. Accepting a partial fell from 3.3 to 1.3% of the coordinator's samples, since a union with a sparse bitmap copied all of it.
Three coordinators of 8 cores with 5,000 lookups per second on real workers were not measured, and neither was the option's effect on a small cluster's throughput.

## What failed
Each on the deep profile with 400 scans and 32 cores, in three alternating runs. The second and third attempts each combine two changes.

| attempt | thousand scans per hour, without and with | remark |
| --- | --- | --- |
| Dividing the cost of a transfer, 6 ms for each scan, by the peer's threads, to shorten the third phase | 443, 447, 423; 385, 395, 400 | The scan threads took 117 ms instead of 105, and workers still ended apart. With 80 scans, 310, 326, 302 against 335, 303, 321. It is the reverted commit "Divide the cost of a transfer among the peer's scan threads". |
| `UseCompactObjectHeaders` and `MaxTenuringThreshold=1` on all nodes | 385, 496, 470; 521, 406, 430 | The workers' collector took 2.4 to 8.1 ms without them, and 3.2 to 5.0 with them. The first run exceeded its limit of 90 s in the next list; the cause is unknown. |
| `FreqInlineSize=50` on coordinators and metadata members, and the coordinators' tenuring | none finished | The host was overloaded. In the first lists of one run without and two with, the coordinators compiled for 20, 13 and 12 ms for each scan. Its cost in a warm JVM is unknown, so it was not adopted. |

Those lists read 39 to 46 bytes for each detection, where 39 are stored, so repeated passes are not the loss.

## Left to try
- `MaxTenuringThreshold=0` on workers with small heaps. With 3.7 GB and 400 scans, the collector and its refinement threads were a tenth of a worker's samples.
- Partials of a job's first seconds in memory, as [a synchronous query's](resident-partials.md) are. Their files are about 3% of a worker's samples, but they would not outlast its restart.
- One deletion request for many jobs' results: 1% of the workers' samples and their share of gRPC.
- `ChunkBalancer.offerPeers` is 5% of a coordinator's samples at 300 workers. It asks `TransferOffers` about every late task every 25 ms.
- A partial is still 16 objects on the coordinator, 8 of them for the map of its inline partitions. `CheckpointChain` relies on their identity.
- Arrays of dictionary results and of coalescing buffers are a fifth of a worker's allocation with `main`. They are made for each scan and thread.
