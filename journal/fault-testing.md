# The fault test

## Problem
The simulation covers the scheduler and the ledger, but not sockets, disks, ZooKeeper, repair or release commands. The
promises had to be checked from outside, by rules taken from the documents. The checker was written before its author read
the scheduler or the job code.

## Decisions
- **Record first, check later.** A rule can then be tightened and applied to old records, and the same recorder works on
  separate machines.
- **A fixed pool of 385 queries with exact results, and digests.** Fresh constants would need DuckDB at check time and the
  full rows in the record. Floating-point sums are left to the fuzzer, so no tolerance can hide a missing row.
- **Two release names and three catalogs.** With one catalog for each name, stale data after a reload would be invisible.
- **Errors are forbidden unless a fault excuses them.** A checker of answers alone passes a system that always fails.
- **Repair is observed on the disks.** `release verify` repairs what it finds, so it would hide a missing automatic repair.
- **Slow reads.** Unthrottled scans of this data take about 50 ms, so few faults hit one midway and no checkpoint is
  written. In one 330 s run without a limit, 45 of 88 aborts came after completion; with 150 reads per second, 1 of 56.
- **Partitions by port.** A namespace for each node needs addresses other than loopback, and so certificates. Blackhole
  routing rules in one private namespace need neither. A node's new outgoing connection works until the next poll, so this
  is a flapping partition more than a clean one.

## What it found
| finding | how | change |
| --- | --- | --- |
| One cross join blocked every other scan. A slice is not preempted, and the outlier rule measures only finished slices. A scan of 0.4 s was still waiting after 2 minutes. | `OverloadTest` | A task that uses 2 s of processor time within a slice restarts on a second set of threads. The other scan takes 2.8 s once, and 0.4 s afterwards. Scans on that second set can still delay each other. |
| A copy of a result stayed forever on a worker that was down during a repair, because expiry deleted only on the listed holders. | Counting files during a run: 141 of 166 results had four copies. | The record keeps its former holders (`ResultReplicaTest`). |
| A metadata member with a full disk stayed a live process for 8 s after its fatal error. ZooKeeper called `System.exit` from the thread that the shutdown hook joins. | `NO_RECOVERY`, at the next fault | It halts at once. |
| One slow clock could expire a new job: its destruction time came from the local clock before any comparison, or from the earlier of two. | Review; no run reproduced it. | It comes from the later middle clock, and a coordinator that has compared no clock yet refuses jobs (`ClusterClockTest`). |
| A coordinator that inherited a share of the sweep trusted a worker whose restart the former sweeper had missed. | Review | Inherited jobs are verified. |

Left as it is: the files of an attempt that did not commit stay until their job expires.

## Mistakes in the test
- DuckDB multiplied a REAL without widening it, so one template was "wrong" on every run. The template now casts. A second
  reader checked this: sql.md requires the widening, and the comparison is still exact.
- Aborting a completed job gives `FORBIDDEN`, as documented; the checker expected `CONFLICT`. A second reader checked
  this: the exception covers only an abort whose message names the phase COMPLETED or ERROR.
- The first repair rule covered every result file, and reported 6 violations in four runs. The four that were traced were
  files of an aborted job or of an attempt that was superseded. The rule now covers the last epoch of each job that a client
  saw complete, and no longer accepts that such a file vanishes everywhere. A second reader checked this change.
- A partition rule that named only the destination port could also hit another process with the same local port. One lookup
  that the coordinator answered in 1 ms reached its client after 5 s. Rules now name both ports. A second reader checked this.

## Can the checker fail?
With the disjointness check removed from `ChunkLedger`, a run of 7 faults gave 51 wrong answers in 1,416. Those inspected
were ID lists and cones, the queries that are hedged.

## Runs
After the repair rule was corrected, seven runs had 401 faults and one violation, the member that was slow to exit. The
worst 10 s of lookups had a p99 of 1.2 s. Nine runs with 304 faults followed the fixes, and repeated the seed of
that violation: the member met the same fatal error, and was down in time.

That seed also gave the one miss, a p99 of 2.3 s in 10 s. The quorum returned at 191.1 s and a member was partitioned
at 191.8 s. One coordinator had not reconnected yet, tried that member twice, and reconnected at 198.4 s; its lookups
waited, since its lease had expired. It takes two faults in a row. partitioned-coordinator.md has the fix.

## Aiming crashes
Random faults rarely hit a publish, which takes some 50 ms. Crash hooks in the product were rejected, and so was a proxy
that parses ZooKeeper's packets. `ReleaseCrashTest` attaches a debugger, which counts the commits within one command.

A load used to need its command again after a coordinator crash. Its request is now a metadata entry with an owner, as a
job's is. It needs no epoch, because units are deterministic and two drivers only repeat work. For 45 s after its start a
coordinator resumes no load whose workers are missing, since the load would repeat all their units.

## The second audit
A reader who had written none of the code compared the checker with the documents, and the load with the newest code.

| gap in the test | change |
| --- | --- |
| A job that completed after an acknowledged abort passed. Only a phase that was not final was compared with the abort. | `JobChecker.checkAbort` |
| `CONFLICT` excused any release command at any time. | Without a fault, it excuses only the repetition of an interrupted load. |
| A lost quorum excused queries that name their release, although operations.md promises them. | They must succeed. |
| The load had no upload and no routed join, and no result had a part of 1 MiB, which is stored while the scan runs. | Four more templates. Large parts need about `--objects 15000`. |

The stricter rules found nothing. The new templates found two defects in their first 60 faults.

| finding | how | change |
| --- | --- | --- |
| A synchronous extraction failed with 503 when its worker died between the end of the query and the first byte. | Seed 9101 | The query runs again. |
| A coordinator with a full disk refuses uploads, which it decodes from a temporary file. | Seed 9101, and eight other runs | None but a clear error and a stated limit. The checker still reports it. |
| A coordinator that was paused for 17 s lost its pin with its lease. The release was dropped, and a scan failed 24 s after the pause by naming a healthy chunk. | Seed 7303 | The query is planned again. No later run met this case, not even that seed, so only `ReleaseCrashTest` shows the fix. |
| An index reply without keys, from an older worker, would have dropped an upload's rows silently. | Review; not reproduced. | It fails the query. There is no test. |
| Two results with two replicas were unreadable while both holders were down. | Seed 8407 | A worker's return started nothing. The copy waited for the running sweep, the sweep interval and every job before it on one thread, where a copy to a worker that has just died blocks for up to 10 s. `MissingReplicaWriter` now copies on the membership change, 16 jobs at a time. Delaying COMPLETED instead would stop every job of a three-worker cluster that has lost a worker. |
| Two lookups that named their release took over 3 s. A `drop` was waiting for a restarted coordinator's old lease when a member was partitioned. | Seed 8406, from the lookups that the latency rule omits | None; guarantees.md states it. |

Suspicions that reading refuted: a hedged index reply routes a row twice, but `RoutedRowSource` removes the copy; a cached
job record is returned as current only if its commit began after the request; the frame reader's buffer is reused, but
decoding copies from it.

Every run below has `--set scan.reads_per_second=150`. "Large" is `--objects 15000 --chunk-size 400000`, "relays" is
`--set query.direct_producers=1`, and "duplicates" is `--set query.duplicated_percent=30`. All are on `b95a477`.

| seed | faults | options | worst 10 s, p99 | violations |
| --- | --- | --- | --- | --- |
| 8401 | 55 | large, relays, `--load-files` | 1.39 s | 1 upload |
| 8402 | 55 | large, duplicates | 1.42 s | 0 |
| 8403 | 55 | `--load-files --lookup-rate 30` | 1.97 s | 4 uploads |
| 8404 | 55 | relays, duplicates, `--release-seconds 3` | 0.87 s | 5 uploads |
| 7303 | 45 | `--load-files --lookup-rate 30`; repeats the seed of the lost pin | 1.74 s | 1 upload |
| 8406 | 45 | `--roles COORDINATOR,METADATA --release-seconds 3` | 0.83 s | 5 uploads |
| 8407 | 40 | large, `--release-seconds 900 --roles WORKER --kinds LOST_WORKER,FLIPPED_BYTES,EMPTY_DISK,OLD_DISK,KILL,KILL,PAUSE,PAUSE,PARTITION,FULL_DISK` | 0.77 s | 2 downloads |
| 8408 | 10 | `--kinds CLOCK_JUMP --roles COORDINATOR,COORDINATOR,WORKER,METADATA` | 0.29 s | 0 |

Ten runs with 319 faults on the preceding commits had 16 violations: 14 uploads, the lost extraction and the lost pin.
The ledger mutant of `b95a477` gave 3 wrong answers with seed 8410 and 11 with seed 8411.

## Limits
A release lives for some 15 s in most runs, and a dropped file counts as repaired, so only the runs with
`--release-seconds` test chunk repair strictly. A result of several parts counts as repaired when one part is. Faults do not
overlap, except for a second killed or paused worker, and for recovery that is still going on.
