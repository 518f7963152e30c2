# Short scans on 450 workers

## Problem
Without extractions, 300 workers reached 74% of linear throughput. The guess was the coordinator's work for each task: the assignment, the plan in each request, and the ledger.

## Messages
`MetadataLoad --coordinators 1 --workers 450 --chunks 8400 --scans 27 --pass-seconds 3 --loop-scans 250` gives one coordinator its third of the benchmark. The guess was mostly wrong:

| share of the coordinator's samples | |
| --- | --- |
| Netty, and passing messages to it | 34% |
| the scheduler of virtual threads | 9% |
| building requests | 3% |
| choosing replicas | 2% |
| the ledger | 2% |

A stream carries only 7 to 9 scans a second, so batches 6 ms apart had one item, and a task's partial and its last event were two messages. Items of a stage with over 32 tasks now
linger, in proportion to the tasks of the stage and of the stream, for up to 150 ms. A lone scan still never waits.

| single runs of the loop, on a shared machine | before | after |
| --- | --- | --- |
| cores of the coordinator | 0.90 | 0.69 |
| seconds | 39.2 | 41.3 |
| checkpoints, MB/s | 1.2 | 0.5 |

The second column also has a limit on early checkpoints, since removed because `UploadRoutingTest` found no checkpoint to resume from; the two were not timed separately. A simulated scan takes a fixed time, so the linger lengthens the loop. A real worker should
meanwhile be busy with its other scans, which has not been measured. Releases of ended jobs are batched too, which this workload does not reach.

Sending a plan once for each stream was not built, since each scan sends only one task to a worker.

## Overestimated partitions
We planned the benchmark's main templates as if for 450 workers and 4.5 billion detections, and ran them on 20 workers.

| template | partitions | bytes from each worker |
| --- | --- | --- |
| `pair_separation_histogram` | 450 | 0.6 kB |
| `colour_magnitude_diagram` | 450 | 31 kB |
| `signal_histogram` | 38 | 29 kB |
| `nightly_counts` | 2 | 300 kB |

At full size the second would make 202,500 reads of 70 bytes, each through a relay, and the last would give one core 68 MB. Estimates of computed keys will stay wrong, so the
coordinator now groups consecutive partitions by the actual size. By calculation the second then has 4 or 5 consumers, and about 2,000 reads. The last gets 16 partitions.

| option | outcome |
| --- | --- |
| Fetch several partitions at once, and run them one by one | Not built. Relays would have to label frames, and each partition would still have a partial. |
| Run their union as one unit, which is a valid hash partition | Chosen. Joins and windows are excluded, since their work can far exceed their input. |

Seven templates gave equal results with and without it. Their times did not differ clearly: 20 producers are too few, and the JVMs were cold. Exchanges whose partitions are
already fetched in groups ([shuffle.md](shuffle.md)) are not coalesced.

**Failed:** bit-packing the partial states of gathered stages saved 0 to 30% of their bytes for each row, and about 15% typically. It was not kept.
