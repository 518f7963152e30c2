# One assignment of chunks and cached columns for the whole cluster

## Problem
At 68db5a18 the survey day on 300 workers with limited disks took 184 s against a limit of about 80 s, with the disks 91% busy.

## Question for 30 machines
For each scan, which worker was last, with how many bytes assigned, cached and read, and what did it wait for? One machine cannot answer
this: its workers share a disk and a page cache, and `scan.bytes_per_second` limits cached reads too. The loss is already large at
30 workers, so the trace uses 30 machines with one worker and one disk each (60 MiB/s, 1,500 operations per second, `scan.page_cache=250m`).

That trace took only 107 s, so a second one used 10 machines with three workers on each disk, as the run on 300 workers had. The same
layout then answers whether the redesign removes the loss that comes from real shared disks and unequal processors.

## Question for 100 machines
Does the redesign keep its gain on 300 workers, where an earlier prototype failed and where each transfer costs the coordinators a task for
every scan? What do one slow disk, one lost machine and the peak cost there? The maximum of 300 noisy workers and the coordinators' load
do not show on 30. The layout is that of the run of 68db5a18, which runs first on the same machines.

## The base: 68db5a18 on 300 workers
These are independent model-run measurements on other machines than those below, and single runs. The release is `release generate --wide --objects 55000000 --replication 2`,
with 2.75 billion detections in 6,468 chunks. Three one-core workers share a machine of 4 cores and a disk of 180 MiB/s and 4,500 operations per second, and each has `scan.page_cache=250m`.
Eight clients run the `science` scans. A probe's times are medians until half / 90% / all of its chunks were complete.

| | 30 workers, a tenth of the rows | 300 workers | one disk at a quarter of its speed | one machine lost after 75 s | the peak |
| --- | --- | --- | --- | --- | --- |
| scans; at once; queries per second | 640; 80; 500 | the same | the same | the same | 1,280; 400; 5,000 |
| seconds | 169, 164 | 184 | 275 | 201 | 234 |
| estimated limit, seconds | 80 | 80 | 80 | 80 | 83 |
| bytes from disk for each detection and scan | 1.66, 1.56 | 1.70 | 2.22 | 1.87 | 0.95 |
| probe of one uncached column, s | 14 / 26 / 44 | 7 / 13 / 30 | 6 / 18 / 59 | 14 / 25 / 34 | 28 / 55 / 97 |
| probe of cached light curves, s | 2.6 / 15 / 20 | 0.6 / 1.2 / 10 | 0.5 / 0.9 / 6.7 | 0.7 / 0.9 / 4.1 | 3.5 / 7.4 / 35 |
| the median disk, share of its limit | 94%, 92% | 91% | 81% | 91% | 88% |
| p99 of one row by ID; of ID lists, ms | 72; 144 | 115; 228 | 75; 143 | 127; 245 | 293; 587 |

## Why the last workers were last
The traces of 68db5a18 on 30 workers, one run each:

| | one disk for each worker | three workers on a disk |
| --- | --- | --- |
| seconds | 107 | 142; 136 and 140 with eight clients |
| bytes for each detection and scan | 1.00 | 1.36 |

- **Pacers divide a shared disk unevenly.** They settled on 21 to 100 MB/s, where the equal share is 63.
- **Workers cached different columns:** 15 to 20 different sets. Of 120 scans of cached columns, 115 were cached on only some workers, and waited 21 s for a pass on the others.
- **Strict priorities starved small reads.** `SELECT *` of a region waited 20 to 39 s.
- **A busy shared disk looked like a hard disk.** The first version of the redesign showed this: two thirds of the workers measured slow seeks, cached 40% as much and read across wide gaps.

A fluid model of one worker, fed with the traced scans, gives 129 s without a cache and **98 to 100 s** with this one. So the limit of 80 s is too low for whole passes over these columns.
In the model, a separate fast convoy for one column of 3.2 bytes loses 17%, and selecting the cached columns by set cover is no better than ranking them.

## Design
[docs/scans.md](../docs/scans.md) describes it. One coordinator selects the cached columns for all workers. Chunks have owners, which change by the lag of running scans and not by
measured bandwidth, since the lag also includes the processor, the lookups and the disk's other users. Convoys share the disk in a fair queue. This replaces the groups, priorities and aging
of [scan-groups.md](scan-groups.md), and the transfers by backlog.

## Each step, on 300 workers
All runs are on the same machines and single. Seconds are the slowest client's. No query failed in a run that finished.

| build | seconds | GB from disk | p99 of one row by ID; of ID lists, ms |
| --- | --- | --- | --- |
| 68db5a18 | 154.9 | 2,560 | 46-58; 102-130 |
| owners, one set of cached columns, the fair queue | 124.2 | 2,110 | 44-60; 95-143 |
| the same, then one slow disk | **stopped after 275** | | |
| pacers rise to the cluster's median; late duplicates (new JVMs) | 122.5 | | 109-152; 226-302 |
| the same, second run | **138.0** | | |
| pacers pause; graded offers; no prefilters in small transfers (after 87 s of warm-up) | 118.6 | 2,020 | **85-123**; 120-188 |
| the same, second run, with one disk at a quarter of its speed | 108.1 | 1,880 | 47-59; 93-139 |
