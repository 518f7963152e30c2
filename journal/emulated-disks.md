# Emulated disks on one machine

## Problem
On 30 workers, 68db5a18 ran 640 `science` scans in 107 s with a disk for each worker, and in 142 s with three workers on each disk of three times the limits.
They read 1.00 and 1.36 bytes from disk for each detection and scan. One machine could not show this: `scan.bytes_per_second` limits cached reads too, and its disks are steady and never shared.

## Options
| option | verdict |
| --- | --- |
| A setting that delays uncached reads | Not built. The pacers would not see a token bucket's stalls, and it could not measure an older version. |
| A `blkio` cgroup for each disk | Chosen: `benchmark/tools/emulate_disks.py`. Only cgroup v1 was available, so v2's `io.max` is not supported. |
| A memory cgroup for each worker's cache | Not built. It would count the heap too. `scan.page_cache` bounds the cached columns, as it did on the machines; lookups' pages are not bounded. |

## Calibration
68db5a18 on 4 cores of a busy machine, shared with the coordinators and the client. `science` scans, 80 at once, beside 20 lookups per second; two replicas; noise 0.1.
The disk's bytes and the cache are scaled with the rows, and its 1,500 operations per second are not. Each cluster's runs are in order, after a warm-up.

| cluster | disks | scans | seconds | disk bytes for each detection and scan | workers' disk MB/s | chunks run by a worker, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| 30 workers on machines; 9.2 million detections and 33 chunks each; 60 MiB/s; cache 250m | own | 640 | 107 | 1.00 | | |
| | shared | 640 | 142 | 1.36 | 21 to 100 | |
| 6 workers; 1.1 million and 85 chunks; 7.5 MiB/s; 31m | own | 480 | 186 | 1.97 | 5.3 to 6.4 | 29 to 54 |
| | shared | 480 | 193 | 2.54 | 6.3 to 8.1 | 30 to 53 |
| 3 workers; 3.3 million and about 35 chunks; 22 MiB/s; 90m | own, beside other tests | 640 | 139 | 1.14 | 15 to 19 | 22 to 23 |
| | shared | 640 | 134 | 1.22 | 16 to 25 | 16 to 33 |
| | own again | 640 | 180 | 1.44 | 15 to 19 | 17 to 33 |

**The loss in time is not reproduced; its mechanism is.**
- On the 3 workers, sharing gave unequal shares (1.6 times, against 4.8 on machines). Chunks moved until one worker ran twice as many as another, and the least cached worker fell from 17% of its bytes to none.
- The bytes rose by 7% and 29%, against 36%. The time did not rise, since a shared disk lends an idle worker's share to the others, and one or two disks have no slowest among ten.
- That imbalance outlasted its cause. Two peak runs later, with own disks again, the list took 180 s. So restart the workers between configurations, which these runs did not.
- Small chunks distort the result. With 13,000 rows each, the gaps that reads span outweighed what the cache saved. Scale the number of workers down, not the size of chunks.
- In several runs some workers made half as many reads for the same bytes. `SeekCost` probably took their scaled disk for a hard disk; that was not confirmed.

`--first-disk-speed 0.25` was run only as a check, with the new scheduler on three small workers: the benchmark named that worker as the last in 33 of 40 scans, with its disk busy 99% of the time.
A calibration with 30 workers and chunks of full size needs about 130 GB and 16 cores.
