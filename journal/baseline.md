# The baseline

The tag `baseline` (290be1d) is the first version that ran the survey day from end to end. Later versions are compared with it
on the same machine, one after the other.

Set-up: 32 virtual cores of an AMD EPYC (Zen 3, AVX2), 10.1 million objects and 505 million detections (29 GB, cached), one
worker, default settings, 240 scans with 80 at once, 500 interactive queries per second.

| | `baseline` | 620a731 |
| --- | --- | --- |
| scans per hour, seeds 1 and 2 | 26,515 and 27,767 | 31,509 and 36,508 |
| CPU seconds of all nodes | 879 and 841 | 689 and 617 |
| interactive p99 of the slowest class, ms | 71 and 62 | 270 and 69 |
| the first 80 scans of a new JVM, seconds | 14.8 | 14.9 |
| bytes read by 80 scans started together, GB | 33.0 | 31.0 |

The gain is 1.19x and 1.31x. Seed 1 of 620a731 ran in a period in which the virtual cores waited 122 s for the host's (15 s in
the baseline's), and the worker had not yet touched all of its larger heap; we did not separate the two causes of its latency.

## Later versions
The same set-up, each version on its own machine of that type. Versions differ by many changes; the other journal entries separate them.

| Version | scans per hour | CPU seconds | 80 scans of all templates, seconds |
| --- | --- | --- | --- |
| f5975aa | 29,665 and 32,966 | 764 and 711 | |
| 5a16cb3 | 48,075 | 452 | 8.65 |
| bf3bfba | 51,453 and 57,625 | 459 and 423 | 7.51; on another machine 6.93 to 7.51 |
| a1dea61 | 55,692, 60,358 and 65,227 | 433, 404 and 377 | 6.78 to 7.56 |

With a1dea61's client and the lists of its first two runs, `baseline` gave 25,672 and 30,063 scans per hour (896 and 801 CPU seconds) on
another machine, so the gain is 2.2x and 2.0x. Its warm-up was 80 scans instead of 160, and the versions did not alternate.
