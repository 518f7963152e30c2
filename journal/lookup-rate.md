# Single rows at high rates

## Problem
One run had a p99 of 186 ms at 20,000 rows per second. One earlier run, reported in 49b81bf1, had 9 ms. The [polling scheduler](polling-scheduler.md) and the
concurrency limit were added between them, so a regression was suspected.

## Comparison
An idle virtual machine with 32 cores (AMD EPYC) ran the cluster of `measure_peak_day.py` with 1 million objects and `scan.warm_up=false`. Each run had new processes, the tool's
warm-up load, and then 8 s at each rate. The client of 2ad01d90 measured both builds, in three alternating runs.

| | 49b81bf1 | 2ad01d90 |
| --- | --- | --- |
| 10,000/s: p99, ms | 6, 5, 4 | 6, 5, 5 |
| the nodes' processor µs for each row | 755, 658, 699 | 484, 484, 472 |
| 20,000/s: p99, ms | 1,010, 322, 83 | 509, 396, 622 |
| median, ms | 2.2, 1.2, 1.2 | 2.1, 2.1, 1.9 |
| the nodes' processor µs for each row | 740, 711, 682 | 523, 590, 541 |
| 35,000/s: failed queries, with the ramp-up | not run | 117,889, 71,654, 96,522 |

The first run of 49b81bf1 waited 29 processor seconds for the host, and the others 1 to 5. The 9 ms did not repeat, so the tail is not new. The ranges overlap, but both
uncontended runs of the old build had a lower p99 and median than any of the new one: a smaller regression, or one in the client, is not excluded.

## Observations on 2ad01d90
Thread times are from `/proc/PID/task/*/schedstat`, and pauses from the safepoint log, over 6.5 s of each rate.

- **The tail comes in episodes.** At 20,000/s, the p99 of successive seconds was, for example, 721, 268, 67, 17, 6, 9, 176 and 5 ms. The first second was slow in all six runs.
  There, the client has drained its warm-up and starts new threads at the full rate.
- **Pauses alone exceed the goal of 20 ms.** At 20,000/s the two coordinators paused 7 times, for 156 to 193 ms in all and up to 58 ms. That is 1.2 to 1.5% of each one's time.
- **A backlog takes other code paths.** The client's 256 senders cover 13 ms at that rate, and it then uses virtual threads and more connections. A coordinator uses gRPC beyond 32 sockets
  for each worker, and the worker then hands tasks to other threads. In two runs, those threads and the workers' optimizing compiler were active. That they turn a pause into an episode is an untested hypothesis.
- **50,000/s needs the whole machine.** At 10,000/s, a row costs 228 to 235 µs on the coordinators' carriers, 205 to 218 on the workers' socket threads, and 178 to 187 in the client. That extrapolates to 31 cores.
- At 10,000/s, the sixth second had a p99 of 33 to 119 ms with both builds. The cause is unknown, and may be the sampling itself.

## Profile
async-profiler on a shared machine with 100,000 objects, at 3,000 to 5,000 queries per second. None of these items was changed.

| one row by ID | share of the process |
| --- | --- |
| worker: socket reads and writes | 20% |
| worker: compiling and parsing the stage | 11% and 7% |
| worker: `LookupPlanner.chooseLayout`, half of it in two streams of `ChunkTable` | 6.5% |
| worker: parsing the chunk's manifest entry | 2% |
| coordinator: polling, socket reads and writes | 22% |
| coordinator: binding the cached plan | 9.5% |
| client: `TapResult.forEachCsvRow` | 19%, and 68% of its allocation |

- In the interactive mix, `ReadAdvisor` was active, and advice took about 7% of a worker. One miss activates it for 10 s at any rate.
- After an idle period, three of four workers had a heap of about 350 MB with 25 MB live, and G1 started a marking cycle at every second young collection. That took 4 to 5% of
  a worker, with remark pauses of 4 to 20 ms.
