# Splitting uploads by chunk

## Problem
An upload was a broadcast join input. Above 2,000 positions or 100,000 IDs nothing was pruned, so every worker received
every row and read every chunk. At 300 workers, a million rows of 24 bytes would be 7 GB from one coordinator. Measuring
showed a second fault: 100 scattered positions touch 95 chunks, more than the interactive class's 64, so they queued as a scan.

## Options
| option | for | against |
| --- | --- | --- |
| A join build for each chunk | The smallest index for each probe. | The slices of a chunk run on many threads, so it needs a new kind of shared build in the executor, and a fetch inside the convoy, which must never wait for the network. |
| Each task request carries its rows | No new stage. | Requests of tens of megabytes, built on the driver thread. It serves only stored columns of an upload. |
| **A stage whose output has one partition for each chunk; a task reads those of its chunks as one broadcast input** | The join operators and the convoy do not change. Retries and takeovers are tasks like any other. Any computed input can be routed. | A row near a border reaches one task twice, so rows carry a number and the reader drops the repeats. |

Only the third was built. Its correctness argument is short: a broadcast join gives the same rows if the build side lacks
rows that match nothing in the task's chunks. The in-process test runner therefore routes each row only to chunks with a
real match, the least that a router may do, and splits the chunks into random tasks.

The planned chunk set of a stage is fixed before execution, but the routed set is known only later. The ledger accepts
the other chunks as one empty partial, so checkpoints and revocation needed no new state.

Routed rows live on the coordinator's disk and die with it. Revoking a partial resets its consumers, which would have
restarted the scan after a failover. A stage that only reads an upload gives the same rows again, so its consumers now keep
their accepted chunks.

## Measurements
10 million objects, 768 chunks, four workers of three cores, load average 45 to 60. Old and new builds alternated three times,
with three runs each after a warm-up; the ranges are over all nine. Every answer equaled astropy's.

| upload, join | broadcast, s | routed, s | bytes read before, after | rows sent before, after |
| --- | --- | --- | --- | --- |
| 100 all sky, position | 0.07-0.23, as a scan | 0.08-0.23, interactive | 57 MB, single pages | |
| 10,000 in a field, position | 0.11-0.67 | 0.05-0.14 | 241 MB, 1.1 MB | 40,000, 10,008 |
| 10,000 all sky, position | 0.13-0.71 | 0.30-0.57 | 241 MB, 241 MB | 40,000, 10,004 |
| 10,000 all sky, ID | 0.14-0.52, interactive | 0.19-0.48, as a scan | single pages, 161 MB | 40,000, 8,000 |
| 1,000,000, position | 0.48-1.43 | 0.98-2.10 | 241 MB, 241 MB | 4,000,000, 1,000,524 |
| 1,000,000, ID | 0.61-1.60 | 0.98-2.43 | 161 MB, 161 MB | 4,000,000, 800,000 |

The rows sent before are the upload times four workers; the others are a counter, which takeovers raised by up to 15%.
On four workers of one machine a broadcast is cheap, and routing a whole-sky upload is no faster and perhaps slower: the
routing stage takes 0.43 s for a million positions and 0.9 s for a million IDs, on one thread. Its gain is that traffic and
memory do not grow with the worker count, which was not measured on a large cluster, and that untouched chunks are not read.

In one run with throttled reads, pyvo submitted a million-row `LEFT JOIN` against 2 million objects. A worker was killed at 203 of
768 chunks and the owning coordinator at about 500. The job reran 71 chunks, moved 25 by takeover and resumed with 409 accepted, and
its 1,008,478 rows equaled astropy's. Writing and sending the TABLEDATA upload took 17 s.

The same mechanism prunes on computed values. One warm run each:

| query | before, s | after, s |
| --- | --- | --- |
| Cone around the object with a given ID, as a self-join | 0.59 | 0.10 |
| The same with two scalar subqueries | 0.68 | 0.08 |
| Detections of the 20 brightest objects in a cone | 0.30 | 0.09 |
| Objects around one visit's pointing | 0.53 | 0.08 |

## Many large uploads at once
Of 40 cross-matches of a million positions, five ran at once, since each job reserved twice its upload in the coordinator's heap until it ended.
Three workers with reads limited to 8 MiB/s held 5 million objects, and shared four cores with the coordinator and other scans. Single runs:

| change | the last of 40, s | workers' processor time, s | 2,001 IDs; 2,000 IDs, s |
| --- | --- | --- | --- |
| 0.5.0, with a pass of 20 s | 172 | 185 | 27.2; 1.7 |
| jobs release their uploads after planning, and scans get the rows that the index located | 81 | 199 | 46.3; 2.6 |
| workers store routed rows by chunk; fair queueing of the disk | 55 | 111 | 6.4; 2.8 |

After the first change the workers' 40 join tables spilled, and 80% of their samples were in spilled joins. The page reads of the IDs got one chunk for each of the pass's, until fair queueing replaced the priorities.
A slice now builds a table of its chunk's rows; the first version's objection to that was a fetch inside the convoy, which a local file avoids. Routed rows carry their chunk in a column that 0.5.0 should ignore.

The coordinator still uses 75 s of processor time, to receive, decode, replicate, read twice and route 40 uploads with a cold JVM.
Routed rows still pass through the coordinator's disk. No rolling upgrade was run with these changes.

**2,001 IDs** took 5.7 s against 2.2 for 2,000. They were a scan, whose reads queue with the pass, while a list of as many constants is interactive. Up to 10,000 routed IDs in a release of up to 2,000 chunks
are now classified like that list: 2.0 s against 1.8, and 47 s for the last of 40 uploads. A longer list, or one on more chunks, still pays that factor, as a list of constants does.

**A synchronous query** releases its uploads once it is queued, or has run for a second and waits only for workers. A later stage decodes the request's file again, which exists until the response ends, so nothing is written.
Releasing at once would decode every upload twice. A peer that runs a forwarded query still keeps its copy.
