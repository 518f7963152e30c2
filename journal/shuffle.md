# The transport of a large shuffle

## Problem
Every partition was requested from every producer. By calculation, 40 TB on 300 workers of 32 cores meant 16,384 partitions and 4.9 million
requests; 1,000 workers meant 16 million, with half of the cores idle. Each producing thread buffered 128 MB and appended about one row for each
partition and batch. A consumer's disk reads had 16 kB, and a worker indexed 8 million of them. A stage's gathered output also had a ledger entry for
each partition, which a broadcast listed in every request.

## Options
| design | outcome |
| --- | --- |
| Merge a producer's runs when it seals a file. | Not built. It adds a pass over the disk, and saves no request. |
| Fetch a worker's share, and partition it again on its disk. | Not built, for the same extra pass. |
| One stream for all partitions that a worker runs at once, divided in memory. | Chosen. |

A row carries its partition's index within the group, in 5 bits for 32 cores. The consumer then needs neither the hash nor the range boundaries.
The units themselves read and distribute, so there is no further thread. Reading pauses for a full queue only if its unit is running; a unit that
has not started gets a spill file, because waiting for it could deadlock. The price is that a group advances at the pace of its largest partition, and that
a lost worker's group reruns on one other worker. The threshold of 256 partitions was not tuned.

Frames are bit-packed with the loader's codec. Results are not: their readers need the row count of a plain frame.

## Measurements
Four workers that each declared 64 cores, on one idle machine with 32; 100 million cached detections, `planner.exchange_bytes=100k`. Three alternating runs, each
the fourth execution in new JVMs. Bytes include sockets. Groups and packing were measured together; the reads are due to groups, and the bytes to packing.

| | partitions | seconds, 4d2804a | seconds, 24109b5 | MB written | read calls |
| --- | --- | --- | --- | --- | --- |
| `count_distinct` | 4,096 | 1.92, 2.22, 2.42 | 1.23, 1.16, 1.24 | 1,476 to 776 | 48,000 to 970 |
| `visit_detector` | 913 | 1.97, 2.19, 2.07 | 1.58, 2.06, 1.72 | 3,690 to 2,760 | 66,000 to 3,350 |

## What remains quadratic
All workers send to all others, so a large shuffle needs a connection and a few requests for each pair, and each request lists each producer.
Relays would bound the connections, but send every byte twice. They stay limited to pairs with under 1 MiB, now counted over all of a consumer's partitions.
[scaling.md](../docs/scaling.md#shuffle) has the simulated counts.
