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

### Totals, and other measurements of that time

**One machine.** Eight runs with 360 faults on commit `b95a477`, up to seven at once on 20 of 32 shared cores. The data is
small: 6,000 or 15,000 objects in each release, and 10 or 30 lookups and cones per second.

| faults | count | answered and checked | count |
| --- | --- | --- | --- |
| kill, pause | 48, 64 | ID lookups, cones | 36,771, 18,080 |
| empty disk, old disk, lost worker | 42, 38, 6 | synchronous scans | 5,182 |
| flipped bytes (6 on a coordinator, without effect), full disk | 29, 32 | jobs, aborts | 4,782, 567 |
| partition, worker partition, clock jump | 30, 17, 17 | result downloads | 21,567 |
| drain, quorum loss, cluster restart | 13, 14, 10 | publishes, drops | 293, 285 |

There was no wrong or partial answer, no lost or failed job, no lost result and no mixed or stale release. The lookups that
the latency rule covers had a p99 of 0.04 to 0.14 s in each run, and at most 1.97 s in the worst 10 s. In the four runs above 1 s,
the worst window was the start of the load. **18 requests violated `FORBIDDEN_ERROR`**, for two reasons that the checker does not excuse:

| requests | cause |
| --- | --- |
| 16 uploads | Their coordinator's disk was full, so it refused them with 503 ([operations.md](../docs/operations.md#coordinators)). |
| 2 downloads | The jobs completed while two of four workers were down. The other two were killed 6 s after those returned, before a third replica existed. Both results were readable again afterwards. |

Two lookups that named their release took 3.4 and 3.9 s, when a metadata member was partitioned during a `drop`.

**Separate machines.** Ten workers, and three machines with a coordinator and a metadata member each, with TLS and 100
lookups and cones per second. The ten faults were power loss of one machine, of all workers and of all machines, partitions
in one and both directions, and clock jumps of 30 days. There was no violation in 16,263 ID lookups, 7,946 cones, 242 scans,
367 jobs and 1,238 downloads. This run, on an earlier build, judged neither latency nor errors of availability. A later run on four workers
judged both. It cut the power of one worker, of one coordinator with its metadata member, and twice of all machines. There was no violation in
11,210 ID lookups, 52 jobs and 741 downloads, and the p99 of the worst 10 s was 1.6 s.

**Planted defects.** Without the ledger's disjointness check, 12 pauses of workers at 50 lookups per second give 11
`WRONG_ANSWER` violations, and 12 mixed faults with `query.duplicated_percent=30` give 3; a short run without a pause can give none. Without
the file store's `fsync`, one power loss of all workers gives 28 `UNREADABLE_RESULT` violations.

**Kills at 75% of a scan** of 1,092 chunks on 4 workers, which takes 51 s; one run each.

| killed | outcome |
| --- | --- |
| a worker | 825 chunks were accepted. The other workers then executed 249 of the remaining 267, and none was revoked. |
| the coordinator | The job resumed after 6.5 s with 815 of its 825 accepted chunks. The workers repeated 45 chunks, or 2.1 s of work. |

**Overload.** With 3 workers, 6,000 objects and slow reads, 1,000 scans finish in 16 s. Another user's scan takes 0.4 s
alone or beside stalled clients, 0.7 s beside 400 jobs or with full disks, and 3.1 s at the start of a cross join.

## The third audit
Scans, partial results, repair, the loader and result storage had all been redesigned. A reader who had written none of that repeated the check.

**The scrub of results was too slow.** Both first runs reported `NO_RECOVERY`: 90 s after bits were flipped on a worker, 15 to 26 result
files were still damaged. The new scrub reads 1 MiB/s for each worker and counts a file as at least 128 KiB, so a pass over 500 results
takes at least 47 s, and minutes with a few large ones. `ShortFaultRunTest` has too few results to show that.

| option | outcome |
| --- | --- |
| Raise the rate in the test | Rejected: it changes the test to fit the system. |
| Raise the default rate | Rejected: healthy disks would pay for it all the time. |
| After new damage, run the rest of the pass and one more at 16 times the rate | Chosen, since a disk seldom damages only one file. With the same seeds, each repair took under 30 s. A file's name triggers this once, so one that cannot be repaired does not keep the rate high. |

A single damaged file that nobody reads still waits for the slow pass.

**The load missed the new scan path.** No template had the 16 columns from which late materialization starts, no table had a row copy, and no
exchange had a key that a rerun can change. `--templates` adds these, and leaves the default load as it was. They found nothing.
No planted defect has shown that the nondeterministic templates can detect mixed attempts.

| changed test | finding |
| --- | --- |
| `movesOtherUnitsPastOneWithoutIntactSource` | As strict. An impossible move is now withdrawn instead of kept; the unit must still stay, and the catalog must stop changing. `cluster drain` counts units, so it does not report success. |
| The random placement test, now in `MovePlannerTest` | It has more faults and invariants, but allowed 20 planning rounds instead of 4, and did not bound the target's replica count. It now allows 5, one more for committing the copies, and has the bound. |
| `CoordinatorPartitionTest.healPartition` | As strict. It only waits longer between tests. |
| `SimulationTest` | Its limits are the same. Consumers may now outlast revoked input, so the invariant became one attempt for each chunk. With the row checksum disabled, it fails. |
| The fault test | The checkers are the same, and the new options default to the former timing. |

Suspicions that reading refuted: percentile bounds and range boundaries count as repeatable, and indeed neither depends on the order of its
input; deleting `result-1` cannot remove `result-10`, because a prefix is a path; two workers cannot each delete a surplus replica
because the other has one; a prefilter is not derived from the optional side of an outer join.

Every run has `--set scan.reads_per_second=150`. "Wide" is `--load-files --templates WIDE,NONDETERMINISTIC --objects 4000 --chunk-size 4000000
--release-seconds 60`. "Disks" is `--release-seconds 900 --roles WORKER,WORKER,WORKER,COORDINATOR --set query.replication_age=3s
--kinds LOST_WORKER,POWER_LOSS,POWER_LOSS,OVERLAP,FLIPPED_BYTES,FLIPPED_BYTES,EMPTY_DISK,OLD_DISK,KILL,PAUSE,FULL_DISK`.

| commit | seed | `--seconds` | faults | options | worst 10 s, p99 | violations |
| --- | --- | --- | --- | --- | --- | --- |
| before the fix | 9501 | 400 | 24 | large, `--load-files` | 0.79 s | 1 repair |
| before the fix | 9502 | 400 | 14 | disks, duplicates | 1.01 s | 2 repairs |
| before the fix | 9503 | 240 | 22 | wide | 1.10 s | 0 |
| with the fix | 9501 | 400 | 40 | as above | 0.93 s | 0 |
| with the fix | 9502 | 400 | 18 | as above | 0.24 s | 0 |
| `2df35d8` | 9601 | 540 | 52 | large, relays, `--load-files --lookup-rate 30` | 0.91 s | 0 |
| `2df35d8` | 9602 | 540 | 33 | disks with `OVERLAP` three times and a final `DRAIN`, duplicates, `--templates STANDARD,NONDETERMINISTIC` | 0.58 s | 1 repair |
| `2df35d8` | 9603 | 540 | 54 | wide | 1.02 s | 0 |

**A lone damaged file.** In seed 9602, bits were flipped on a worker that had returned empty some 10 s before, and so held only a few results. One stayed damaged,
evidently because nothing accelerated the scrub. The rate is stated for each worker, but one pass served all workers. Each holder now has its own
pass, which verifies a nearly empty worker within seconds at the same rate (`ResultReplicaTest.scrubsEachHolderIndependently`). It costs one metadata read
for each job and holder, at most 8 per second for each worker.

A second reading of the acceleration found three weaknesses, which the same change removes. One disk's damage multiplied the scrub's reads on all workers.
A file that was repaired and damaged again accelerated nothing. Damage that the second pass found did not start a third.

## The fourth audit
The release switch, task adoption, the shuffle's transport and result reads had changed, and personal tables were new. Reading that code found nothing.
The recorder gained `--table-clients` and `--result-parts`, which leave the default load as it was. The runs found four things.

**Acknowledged jobs were lost (seed 9702).** After a restart of all nodes, five jobs were unknown and a dropped table was back. Members 0 and 1 had each had a
full disk a minute earlier. ZooKeeper 3.9.6 does not exit when a log write fails: it rejoins and appends after the torn record, at which every replay
stops. Both acknowledged a whole epoch, and then restarted at a zxid of the previous one. Member 2's disk filled last, and everything after that was gone.
0.1.0 has the same defect. Earlier runs missed it because any restart of a member replaces its log, so all three must be hit with no restart between.

| option | outcome |
| --- | --- |
| Restart ZooKeeper in the process | Not built. Its catch-up needs disk space too. |
| Exit when an append, commit or roll fails | Chosen (`5e9bd02a`). It happened 22 times in the later runs. Without the exit, `MetadataFaultTest.exitsWhenItsTransactionLogCannotBeWritten` fails. |

The same logs showed a second defect. After flipped bits, a member replayed a log with a gap, logged a digest mismatch, and still reported the newest zxid, with which it
could have won an election. A mismatch alone is not treated as damage, since a false one on all members would stop the cluster. A first mismatch at a jump
of the zxid is. That happened once in the later runs, directly after flipped bits. A gap at which no digest is compared stays undetected.

**Lookups took 6 s (seed 9706).** Two workers paused 0.1 s before a load ended, and `publish` followed 0.1 s after that. All lookups on both coordinators stalled from the
publish until those workers left the membership. By the code, the coordinators were fetching the manifest from a paused holder; no thread dump confirms it.
A lease now lists the releases that its coordinator has not loaded, and `publish` waits up to 15 s for those (`6162960f`). Making that a condition of the switch was
rejected, because one coordinator without workers would block it. A coordinator that has not yet renewed its lease since the staging is not waited for.
The seed does not reproduce this timing, so its second run proves little; `ReleaseCatalogTest` covers the wait.

**A coordinator with a full disk failed a query (seed 9702).** The stage that reads a small personal table runs on the coordinator, and writes output above 1 MiB to its
disk. The error is clear and nothing is lost. This is open: the stage would have to keep its output in memory, or the query move to a peer. The rule still reports it.

**The recorder was wrong (seeds 9602, 9701).** It reported `STALE_RELEASE`. It was an operator, and operators may now query a staged release, so a query that named a dropped release
read its staged successor. The rule is unchanged, and queries are now anonymous on a cluster with accounts. A second reader confirmed that this is as strict.

Options are abbreviated as above, and "tables N", "parts N" and "releases N" are `--table-clients`, `--result-parts` and `--release-seconds`.

| commit | seed | `--seconds` | faults | options | worst 10 s, p99 | violations |
| --- | --- | --- | --- | --- | --- | --- |
| before the fixes | 9701 | 270 | 25 | large, tables 3, as an operator | 0.94 s | 110 of the recorder |
| before the fixes | 9702 | 300 | 31 | releases 2, tables 2, parts 3, `--roles METADATA,METADATA,COORDINATOR` | 0.93 s | 27 from lost writes |
| `5e9bd02a` | 9702 | 300 | 29 | as above | 0.96 s | 1 error |
| `5e9bd02a` | 9602 | 540 | 34 | as in the third audit | 1.28 s | 0 |
| `5e9bd02a` | 9703 | 630 | 53 | large, relays, tables 2, `--load-files --lookup-rate 30` | 1.61 s | 0 |
| `5e9bd02a` | 9704 | 570 | 53 | wide, tables 1, parts 2, `--set scan.page_cache=4m` | 1.66 s | 0 |
| `5e9bd02a` | 9705 | 630 | 65 | releases 2, tables 1, `--scan-clients 1 --roles METADATA --kinds FULL_DISK,FULL_DISK,FLIPPED_BYTES,OLD_DISK,EMPTY_DISK,KILL,PAUSE,PARTITION,CLOCK_JUMP,QUORUM_LOSS,CLUSTER_RESTART` | 0.89 s | 0 |
| `5e9bd02a` | 9706 | 630 | 47 | large, releases 120, tables 2, parts 3, `--scan-clients 1 --roles WORKER,WORKER,COORDINATOR` | 5.99 s | 1 latency |
| `5e9bd02a` | 9707 | 300 | 20 | tables 2, `--scan-clients 4 --timeout-factor 2 --set scan.bytes_per_second=150k --templates STANDARD,NONDETERMINISTIC --roles COORDINATOR,COORDINATOR,WORKER --kinds KILL,KILL,PAUSE,PARTITION,CLOCK_JUMP,OVERLAP` | 1.30 s | 0 |
| `6162960f` | 9706 | 330 | 31 | as above | 0.99 s | 0 |
| `6162960f` | 9708 | 330 | 36 | releases 1, tables 1, `--scan-clients 1 --gap-seconds 3 --roles WORKER --kinds PAUSE,PAUSE,PARTITION,WORKER_PARTITION` | 0.85 s | 0 |
| `6162960f` | 9709 | 330 | 38 | releases 2, tables 1, `--load-files` | 0.45 s | 0 |
| `6162960f` | 9710 | 330 | 40 | releases 2, tables 1, `--roles METADATA,COORDINATOR` | 0.78 s | 0 |

## The fifth audit
The runs followed most of the fixes in the `bug-*` files, on `08b9254a`. Later commits changed the planner, readers, health, resumed loads and tombstones. The options of the
three old seeds were rebuilt from the tables above, so their schedules may differ from the earlier runs.

| seed | `--seconds` | faults | options | worst 10 s, p99 | violations |
| --- | --- | --- | --- | --- | --- |
| 9602 | 540 | 31 | as in the third audit | 1.13 s | 0 |
| 9702 | 300 | 26 | as in the fourth | 0.95 s | 0 |
| 9706 | 630 | 47 | as in the fourth | 1.07 s | 0 |
| 9804 | 570 | 52 | as 9704 | 1.02 s | 0 |
| 9805 | 630 | 54 | as 9705 | 0.51 s | 0 |

Independent tests that read the code and aimed one fault or load found dozens of bugs in these commits. Random faults found none.

## The sixth audit
The seeds and options are those of the fifth audit, on `82860a8e`. An earlier run of seed 9805 found [FAIL28](bugs/fail28-abandoned-leader-stops-store.md).

| seed | faults | worst 10 s, p99 | violations |
| --- | --- | --- | --- |
| 9602 | 33 | 0.91 s | [1 failed job](bugs/unmapped-file-fails-job.md) |
| 9702 | 26 | errors | [5 errors, and latency](bugs/fail33-fail34-errors-around-outages.md) |
| 9706 | 44 | 1.15 s | 0 |
| 9804 | 51 | 0.83 s | 0 |
| 9805 | 52 | 0.70 s | 0 |

## Limits
A release lives for some 15 s in most runs, and a dropped file counts as repaired, so only the runs with
`--release-seconds` test chunk repair strictly. A result of several parts counts as repaired when one part is. Faults do not
overlap, except in `OVERLAP`, for a second killed or paused worker, and for recovery that is still going on.

## Runs on 0.4.0
On d3a0af3a, three runs with `--faults 70` had no violation: seed 47101 with loaded files and personal tables, 47102 with nondeterministic templates, and 47103 with `--derive`.
Seed 47203 with `--derive` passed on a7d7a665. The rolling upgrade passed on both commits, and `run_soak.py` on the first, although one worker's heap went from 122 to 155 MB.

A survey day directly after loading 20 million deep detections into a new cluster ran beside those tests. DuckDB confirmed its 80 scans and 1,000 interactive answers, but 5,515 queries failed;
the ten that the report printed were refused as overloaded. The cause was not isolated. The same procedure passed on a7d7a665.

## Appends, disks and links
A review found that no recorded query read an appended table, and that every submission had an `Idempotency-Key`. `--append`, `--omit-keys` and six kinds of faults were added.
The reference answers of appended tables are computed after the run, since the number of generations is not known before it. A failed link and a reset do not count as a fault
of their coordinator, which would have excused both errors below.

| seed | load | faults | violations |
| --- | --- | --- | --- |
| 701 | `--append --omit-keys` | 19 | [1 broken transfer](bugs/reset-connection-breaks-synchronous-result.md) |
| 702 | standard, with resets of coordinators only | 10 | 6 of the same |
| 702, after that fix | | 10 | [1 failed download](bugs/reset-connections-fail-result-download.md) |
| 703, after that fix | `--append --omit-keys` | 27 | 0 without `--latency` |
| 702, after both fixes | | 10 | 0 |
| 704, after both fixes | `--append --omit-keys` | 10 | 0 |

In seed 703, two lookups took 3.0 and 3.5 s, and one 2.1 s, all on coordinator-1. That was within 15 s after its pause of 18 s, while the other coordinator was restarted, a release was
published and a worker's disk became read-only, at a load average of about 50. The cause was [found later](bugs/fail55-dropped-release-marks-workers-unreachable.md) from this record.

## The survey day after an upgrade, and directly after a load
Both ran once on dcb85d77, with four workers and two coordinators of 1 GB, at a load average of 58 to 77 on 32 cores.

| cluster | failed queries | checked by DuckDB |
| --- | --- | --- |
| 400,000 objects that 2c5af1cb had generated, after a rolling upgrade | 0 | 240 scans and 1,000 interactive answers, none wrong |
| new, directly after a load of 20 million deep detections (N19) | 0 | not completed: the data was deleted by mistake during the check |

Seed 801 of the fault test, with `--load-files --table-clients 1 --omit-keys`, had no violation in 70 faults on ed773562, the latency rule included.

## Seed 813: a full test disk, a failed hedge and a resumed coordinator
The run had 60 faults with `--append --omit-keys --table-clients 1`, and the kinds `STALE_FILES`, `SWAPPED_FILES`, `READ_ONLY_DISK`, `FAILED_DISK`, `FAILED_LINK`, `RESET_CONNECTIONS`, `KILL` and `PAUSE`. It failed twice, at load averages of 40 to 120, without a wrong answer or a loss.

| violation | cause |
| --- | --- |
| Twelve after a disk of 690 MB had filled, in the first run | The workload keeps its results. After nine minutes of the second run, they were 224 of a worker's 251 MB, and 1,771 of its 1,781 job directories belonged to jobs in the record. |
| A p99 of 5.1 and 5.3 s in one window | Reading for the cause found [FAIL73](bugs/fail73-failed-hedge-is-not-repeated.md), but the window remained after its fix: [FAIL76](bugs/fail76-cone-waits-after-many-appends.md). |
| Four "unknown release" errors | [FAIL74](bugs/fail74-resumed-coordinator-denies-a-release.md), since fixed. |
| Three swapped result files were not repaired within 90 s | By then a pass over the worker's 1,800 results took about four minutes at the default `job.scrub_bytes_per_second`, which is the documented time to detect damage. The limit of 90 s was left unchanged. |

## N19 again
On c2b5db8a, four workers of two cores and two coordinators, with 1 GB each, ran the survey day directly after generating 20 million deep detections. The benchmark's own warm-up had 4,204 failed queries; the ten that it printed were lookups
that were refused as overloaded. In the measured phase, the worst p99 was 121 ms. Workers had queued lookups for over 5 s, so those could not have been answered in time.
At load averages of 26 to 78 on 32 cores, repeats failed 2,150 queries, 755 and 2,674 after 75 s without load, 1,235 on 1181f794, and 847 and 0 on 2c5af1cb. Beside 64 busy loops on an otherwise idle machine, four alternating pairs failed
7,791, 4,500, 735 and 3,187 queries on 2c5af1cb, and 3,657, 183, 2,320 and 3,509 on dcc6efd4, so it is no regression. It stays open under K8.

DuckDB confirmed the 1,000 interactive answers and 239 of the 240 scans. The other was a chi-squared of 1.08 from sums of 2.6e9, which differed by 1.1e-8 of its value. Python's `math.fsum` gives Skyshard's value in every digit.

## The audit of 0.5.0
All three runs were on 20dee251. [The manual](../docs/fault-testing.md#results) has their totals.

| seed | faults | options | violations |
| --- | --- | --- | --- |
| 901 | 70 | `--load-files --table-clients 1 --omit-keys` | none |
| 902 | 70 | `--load-files --derive --templates STANDARD,NONDETERMINISTIC --result-parts 3` | Three errors from the first fix of FAIL74, which was then reverted. |
| 813 | 60 | as above | One repair beyond 90 s, as above, and a p99 of 4.6 s in one window (FAIL76). |

### Totals of earlier runs
Five runs of 5 to 11 minutes, with 206 faults, on one shared 32-core machine at a load average of about 110. The data is small: 4,000 wide, or 6,000 or 15,000
narrow objects in each release, and 10 lookups and cones per second. [The journal](fault-testing.md#the-sixth-audit) lists each run's commit, seed and options.

| faults | count | answered and checked | count |
| --- | --- | --- | --- |
| kill, pause, power loss, overlap | 16, 28, 7, 8 | ID lookups, cones | 15,534, 7,693 |
| empty disk, old disk, lost worker | 19, 14, 3 | synchronous scans | 3,055 |
| flipped bytes, full disk | 28, 19 | jobs, aborts, result downloads | 2,538, 274, 11,339 |
| partition, worker partition, clock jump | 13, 4, 14 | personal tables created, read, dropped | 459, 1,733, 419 |
| drain, quorum loss, cluster restart | 1, 20, 12 | publishes, drops | 132, 127 |

No answer was wrong, and nothing was lost. Two runs had forbidden errors: one job failed through [an error that is now retried](bugs/unmapped-file-fails-job.md), and five queries through a
[redirection to a dead peer](bugs/fail33-fail34-errors-around-outages.md), since fixed, which also broke the latency rule. In the other four runs, the p99 of the lookups' worst 10 s was 0.7 to 1.2 s.

Three runs with `--append --omit-keys` had 56 faults: 18 failed links, 9 resets, 7 read-only disks, 7 failed disks, 10 of stale or swapped files, and 5 kills and pauses.
They checked 9,912 queries and 7,004 downloads on 43 releases. No answer was wrong, and nothing was lost. These runs and 30 more resets found two needless errors, of a
[synchronous result](bugs/reset-connection-breaks-synchronous-result.md) and a [download](bugs/reset-connections-fail-result-download.md), both since fixed.
In one run, the p99 of the lookups' worst 10 s was 3.5 s, through [lookups on a dropped release](bugs/fail55-dropped-release-marks-workers-unreachable.md), since fixed.
