# Warming up in a sample cluster

## Problem
The first 80 scans after a start took four times their warm time, and new processes refused lookups at 4,000 per second. The warm-up of
[cold-start.md](cold-start.md) ran only the executor, in one thread, and nothing waited for it. Convoys, task streams, results and all of a coordinator's job code stayed cold.

## Options
| design | verdict |
| --- | --- |
| Add each missing layer to the old driver | Not built. It would copy the wiring of both roles, and follow every change of it. |
| Scan the real release | Not built. It evicts the page cache, changes the counters, and loads warm workers for the sake of a cold one. |
| A whole private cluster in the node's JVM | Not built. A worker would keep Calcite's and the ZooKeeper server's classes, and their profiles. |
| A second node of the same role in the JVM, and the rest of a private cluster in a child process | **Chosen.** All code is the production code, from HTTP to the files. |

The generator writes the releases, so they have the current encodings. The queries come from a small grammar, since the compiler prunes each
branch and receiver type that it has not seen, and a fixed list covers few. The benchmark uses the same generator, which favors the result below.
On a loaded deep catalog from another generator, one 8-core worker on a busy machine took 1.6 s for its first list and 0.8 to 1.4 s for the next seven.

## Result
`measure_peak_day.py cold-start`, 32 otherwise idle cores, three alternating runs; `cold-lookups` ran once.

| | start, s | first list, s | fourth list, s | lookups that failed | their p99 in seconds 3 to 6 |
| --- | --- | --- | --- | --- | --- |
| 587cc947 | 7, 7, 8 | 8.2, 8.8, 7.8 | 2.1, 2.0, 1.7 | 1,944 | 206 ms |
| sample cluster | 46, 47, 49 | 3.0, 2.6, 2.6 | 1.7, 1.6, 1.6 | 0 | 9 ms |

The final version, whose sample scans no longer have idle priority in a local cluster, gave 2.7 and 2.8 s against 1.5, after starts of 49 and 48 s.
The six warm-ups take all cores there, and the time limit ends them: after 16 to 21 rounds of 48 jobs on a worker, and 48 to 59 on a coordinator.
All 60 rounds cost a node and its child 190 to 250 processor seconds, of which the node's C2 takes 42. Local nodes with under 2 GB of heap therefore have none.

## What failed
- With 60,000 detections in 12 to 36 chunks, a coordinator ran 18 rounds, because it waited for the child's cold worker. With 3,000 it ran over 120.
- The first worker exited a second after its warm-up. gRPC ends its shared event loops with the last channel, and the thread watchdog took that for a
  failure. Event loops now last as long as the process.
- The sample node replaced the process-wide pools of `ParquetFormat` and `StoredRowReader` with its small ones. They are now frozen before it starts.
- The files are not in the data directory, where tools that search for `releases/*/object` would take them for the user's.

## Memory
The child process first took its memory beyond `--memory`. It now has a heap of 384 MB, and runs only while 640 MB of the node's maximum heap are uncommitted. A smaller
maximum heap would have cost that memory for the node's whole life. With `--memory 2g`, a node and its child peaked at 1,344 MB (worker) and 1,212 MB (coordinator), of which the child had 446 and 414.

## Not built
Scans are not routed around a warming worker, although [lookups are](bugs/k8-cold-worker-takes-lookups.md). A worker that restarts under load skips the warm-up, and real traffic compiles its code in a few lists;
withholding that traffic would lose its capacity for 40 s. The warm-up also waits for a load to end, which the old one did not, so scans
that directly follow the first load are cold.
