# Results that a coordinator only relays

## Problem
Each MB of a job's Parquet result cost 7 ms of processor time on coordinators and about 30 in all. A coordinator received frames, decoded them and encoded
Parquet for every download, and a first range needed another encoding pass for the length.

A profile of 295433e3 (`SELECT * FROM object`, 317 MB, four workers of 2 cores on a shared machine) showed that encoding was not the only cost:

| share of the samples | coordinators | workers |
| --- | --- | --- |
| Parquet encoding | 23% | |
| gRPC's event loops | 13% | 25% |
| reading and writing replicas, outside those loops | | 23% |
| the scan, with its partial results | | 10% |
| compilation | 13% | 18% |

## Where rows are encoded
These options were compared by reasoning.

| option | cost | outcome |
| --- | --- | --- |
| Workers encode for each download | The length still needs a pass. | not built |
| A worker converts a partial when it becomes a part | The first replica is no longer a hard link: a fourth write, and a fourth copy on disk until the job ends. | not built |
| Scan threads write row groups into the partial | Up to 3 MiB of output memory for each task, instead of 1 MiB. Other formats must decode Parquet. | chosen |

A row group is the body of an ordinary frame, so replication, repair, checkpoints and result tables see the same kind of file as before. Any file may mix row groups
with plain frames. The same mechanism therefore covers small partials, a partial that MAXREC cuts, exhausted memory, a rolling upgrade, and the two row groups that the
ends of a part divide: the coordinator encodes only the rows between the stored row groups.

The footer's metadata takes over 1 GB for a terabyte, so it is in list frames inside the parts, and the job's index has only their locations. For the same reason, a file
of over 500,000 column chunks is still encoded again with larger row groups.

Three faults were found by reading:
- A coordinator that is cut off from the workers got only rows from its peer, and would have sent other bytes under the same ETag. The peer now forwards row groups.
- A batch holds a repeated array once, and Parquet holds it for each row. A join could have made a row group of gigabytes. Rows that might triple stay plain frames.
- A small stored size makes a result table a candidate for the coordinator's memory. A job's byte count is therefore the size before encoding, which also keeps quotas unchanged.

No compression codec was added, or measured. It would cost processor time, and change which readers can open a download.

## Transport
Replica copies and reads of 1 MiB or more use blocking sockets with the handshake and TLS of [lookups](lookup-path.md). A block goes from a reused buffer to the
reader's array, without a message object or another thread. A read continues over gRPC if its socket breaks. `sendfile` was not tried: it has no checksum for each block and no TLS.

## Measurements
`measure_peak_day.py --objects 1000000` with `result-cost` four times, on an idle 32-core machine without TLS. The result has 159 MB. The table has the fourth measurement
of three alternating runs, in ms for each MB. The two changes were not timed separately.

| | 295433e3 | row groups and sockets |
| --- | --- | --- |
| coordinators | 7.2, 7.1, 6.5 | 3.1, 2.9, 2.8 |
| workers | 18.5, 20.5, 21.5 | 16.0, 14.5, 14.7 |
| all nodes | 26.9, 29.3, 29.5 | 20.4, 18.6, 18.5 |

That is 2.4 and 1.6 times less, against goals of 5 and 2. In a later profile on the shared machine, receiving and sending the bytes took 0.8 ms for each MB, a quarter of the
coordinators' samples. Compilation took 29%, and the rest was thread scheduling, the RPCs for each stored part, and background work. Workers spent 15% on encoding,
32% on sending and receiving files, and 20% on compilation.
