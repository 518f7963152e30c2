# The I/O scheduler

**Problem.** Lookups had a p99 of 500 ms beside disk-bound scans, against 35 ms alone. Scans, spills, repair and results
each queued as much in the device as they liked.

**Method.** `DiskBenchmark` (common tests): 12 threads of direct reads beside 100 reads of 8 KiB per second, in a blkio cgroup
on a 32-core VM whose disk and processors other work also used. `PacerTest` simulates disks deterministically.

## Admission instead of threads
Callers block and then make their own system call, so adopting the scheduler is one changed `open`. Lookups never wait. Strict
priorities among the other classes would starve repair during an eight-hour scan, so they share by weight.

## Depth is not enough
We expected a short queue to suffice, as in ScyllaDB. It does for a disk that is slow by itself. A throttled disk is fast until
a time slice's allowance is gone, and then stalls everything: on the test VMs a small read waited 83 ms at the median
even at a depth of one. Requests must be spaced below two limits, bytes and operations, which the disk does not reveal.

| Pacer | Result |
| --- | --- |
| a35f95b: reduce by 4% at a stall, then grow again | 119 MiB/s of 125, but a p99 of 55 ms: every probe ends in a stall, and it probed every few seconds |
| Estimate the rate from the usage before a stall, and hold it for up to a minute | Simulated: 96% busy, 0.3% of lookups stalled. But a 40 ms process pause every 3 s counted as throttling, and throughput fell to 41% |
| 75ca861: never below the highest rate seen; stop pacing after three stalls in a second; subtract collection pauses | Simulated with pauses: 91%. On 12 VMs: 515 stalls in 79 s, paced at 99% of the limit |
| 8550dc4: keep pacing, measure between back-to-back stalls, ignore single short stalls, aim at 94.5% | below |

The third design failed on a wrong guess. We had simulated a continuously refilled bucket, but a flight recording showed every
stall ending on a 100 ms grid. Fixed slices pass two allowances around a boundary, which inflates a peak rate, and they stall in
series, which switched pacing off. Ignoring every single stall then failed on the continuous bucket (9% of lookups stalled), so
a single stall counts if it exceeds 80 ms.

## Results
Single runs of 100 s, which include most of the learning:

| Limits | Scan reads | Share of the tighter limit | Lookup p50, p90, p99 in ms |
| --- | --- | --- | --- |
| 125 MiB/s, 3,000 per second | 896 KiB | 97% | 0.3, 1.0, 17 |
| the same | 16-896 KiB | 98% | 0.2, 0.9, 14 |
| the same | 8-32 KiB | 97% | 0.2, 1.0, 17 |
| 125 MiB/s, 300 per second | 512-896 KiB | 95% | 0.3, 0.9, 17 |
| the same | 16-896 KiB | 94% | 0.3, 1.4, 35 |
| 20 MiB/s | 896 KiB | 87% | 0.3, 1.0, 20 |

| The first case, alternating, at a load average of up to 95 | MiB/s | p50 in ms | p99 in ms |
| --- | --- | --- | --- |
| without the scheduler, 5 s | 127.1, 127.2, 127.1 | 49.5, 55.3, 55.4 | 105.3, 115.8, 116.1 |
| with it, 60 s | 120.9, 122.0, 114.3 | 0.3, 0.8, 1.0 | 28.2, 19.5, 105.7 |

Without limits, three alternating runs of 2 s gave 3,115, 1,274 and 1,704 MiB/s with the scheduler and 1,873, 1,648 and
1,556 without it. The shared disk varies more than the two differ.

## Limits
- A new process needs about 15 s of saturation to settle, and notices a raised limit only at its next probe, up to 128 s later.
- With a bucket of one second instead of 100 ms, 3% of simulated lookups still meet a stall.
- Writes are limited in depth but not paced, which suits disks that limit them separately from reads. Other processes' I/O,
  `fsync` and file system metadata are not counted.
