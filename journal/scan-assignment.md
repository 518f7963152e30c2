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
| the same, fourth run; a machine is destroyed after 45 s | 113.8 | 1,920 | 140-176; 244-404 |

| the peak: 1,280 scans, 400 at once, 5,000 queries per second | seconds | bytes for each detection and scan | p99 of one row by ID; of ID lists, ms |
| --- | --- | --- | --- |
| 68db5a18 | 200.3 | 1.05 | 83-95; 159-189 |
| the last build, third run | 164.5 | 0.67 | **379-424; 765-875** |

The lookups' tail in the last two runs comes from one of the three coordinators. During the peak its median was 44 to 63 ms, of which workers took 2.5; the others' was 6 to 8, as on 68db5a18,
and their p99 for each minute 48 to 100 ms, except once 458. A minute later, other tenants took 46% of that machine's processor time, and 1 to 4% of the others'. That is the likely cause, but no run confirms it.

The runs of the last build differ in more than the fault: each later run has warmer JVMs, and repeats a list for which the cached columns were selected. So they show that a fault costs little,
and not how little. The results of all 640 scans equalled those of 68db5a18 in each of its three runs of that list.
The last build had the first version of [prefilters](filters-first.md), and no generated loops.
On 30 workers with shared disks, on other machines, the first version took 148.9 s, and 111.4 s once it no longer saw slow seeks and the scans of a transfer shared their read.

**The collapse.** A paced worker beside an unpaced one takes the other's stalls for its own, and lowers its rate without end: to 10 operations per second. A worker is unpaced when its lookups
are all cached. `SharedDiskPacerTest` reproduces this with 159, 8 and 8 MB/s. A pacer now pauses when its reductions do not end the stalls, which gives 80, 49 and 48.

## Where the time goes now
| | 68db5a18 | now |
| --- | --- | --- |
| the list | 155 s | 108 to 119 s, with or without a fault |
| its bytes at the disks' limit of 18.9 GB/s | 136 s | 100 to 107 s |
| idle disks: the start, which the processors limit, and the end | 19 s | 8 to 12 s |
| the model's limit for whole passes | 98 to 100 s | 98 to 100 s |

At the peak, the work spread evenly needs 121 s of the workers' processors and 118 s of their disks, and takes 165.
Otherwise, scheduling has 10 to 20% left. Twice the throughput of 68db5a18 needs fewer bytes for each pass, and then less processor time: in the run with new JVMs, the workers' time was 109 s.

## Cached data
On 32 cores, a default cluster had `release generate --wide --objects 400000`, and ran 800 `science-held-out` scans, 80 at once, beside 500 queries per second, after 400 others.
In alternating runs, 68db5a18 completed 314, 328 and 339 thousand scans per hour, and 24121c11 completed 289, 333 and 308: a ratio of medians of **0.94**.
24121c11 also has prefilters, kept rows and generated loops. Which change costs this is unknown, and the slowest run waited the longest for its host's processors.

## Left to try
[Later work](owners-by-speed.md) corrected the limit to 78 s, and ended the starvation.

- One pacer for each shared disk, instead of three that compete.
- The peak's tail: the last tenth of the chunks takes 13 to 20 s.
- Narrower encodings of the most-read detection columns, and stored aggregates of light curves.
- Prefilters read without sharing: 8,400 reads for each worker and about 10% of its processor time. They are now charged the [marginal cost](filters-first.md), which was not measured there.
- A lone column that no other scan reads still waits for a whole pass: 22 s against 0.8 s alone. A scan of an external catalog takes 17 s under load, down from 74, against a limit of 9. Both ran on a busy machine.
- Transfers used 1,300 of the coordinators' budget of 1,500 tasks per second. One message could move all scans of a chunk.
