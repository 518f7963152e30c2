# Progress that outlasts faults

## Problem

A single pass survived the death of a worker, but little else survived. Workers deleted partial results at startup and two minutes after the last
lease renewal, six seconds of silence revoked all of a worker's output, and every revocation reset all later stages. A rolling restart repeated
85-110% of a pass, and a worker that paused for 9 s every 28 s kept a large GROUP BY from ever finishing. This entry replaces the sections of
[ledger.md](ledger.md) on revocation and on the seal interval.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Did a rerun give the same rows? | A checksum of all output; a rule on the plan. | Both. Partial aggregates fold other chunks together in a rerun, so their bytes always differ, and the rule covers them for free. Only limits and windows pay for a checksum. |
| Sync partial files? | About 24 disk operations for each seal, or 1,900 per second for 80 jobs, by arithmetic. | No. The kernel writes them back within about 30 s, and sizes and checksums find the rest. |
| How long to wait for a holder? | A fixed time is too long for a scan of 50 ms and too short for one of hours. | It follows the query's age, as the cost of the rerun does. |
| When may a worker delete a job's files? | A longer lease only moves the limit. | When a coordinator confirms that the job has ended. |
| Seal interval | 2% of the age gives about 170 partials for each task of eight hours, most of them early, where they protect least. | 1.5% of the expected duration, at most 5 minutes: about 96. |
| Checkpoints | Whole ones were paced at 256 KiB/s, so 4 MB of medians lagged by 16 s. | A checkpoint refers to the partials in earlier files. |

A checkpoint used to apply only to an equal plan. The plan depends on the number of workers, so a lost machine and then a takeover would have
discarded everything. The job now continues with the stored plan.

## Replicating the output of long queries

The first guess was that rerunning a lost worker's share, 1/300 of the work, is negligible. It is in work, but not in time: only its 20 peers
have those chunks, so they need half an hour while 280 workers idle, and the next loss can arrive before the shuffle ends. Simulated, with
a loss every hour and 8.29 h without faults:

| design | seeds | hours | chunk executions |
| --- | --- | --- | --- |
| Rerun only (9d99069), second replicas on 10 peers by a mistake in the model | 1 | did not end in 24 | |
| Rerun only, 20 peers | 10 | 9.14 to 13.19 | +1.7 to 3.2% |
| One replica every 10 minutes, from an age of 30 minutes | 8 | 8.53 to 8.74 | +0.11 to 0.17% |

The model does not charge for the copies. A shuffle of 40 TB adds 4.6 MB/s of writes to each worker, and an aggregate almost nothing. Shorter
queries are not replicated, because a loss during one is rare and costs under two minutes.

## Shuffles

Listing every partial would put 200,000 entries in each request at 40 TB. The files of one producer now share an entry, as a compressed set of file
numbers: 20 kB for a request, or 140 kB with replicas. A physical merge on each producer was rejected by arithmetic: for 133 GB and 9,600 partitions at
125 MiB/s and 3,000 operations per second, merging and reading take 53 minutes, and reading the sorted runs in pieces of 20 kB takes 36. On hard disks
the merge would win. In one profile of `COUNT(DISTINCT detection_id)` over 20 million rows on 4 workers, the exchange and its network threads had 12% of the samples.

## What the tests found

| finding | how | change |
| --- | --- | --- |
| Missing rows. Consumer tasks now outlast a revocation, so a hedge or a transfer could start from an input that was incomplete. | 1 of 10,000 simulated schedules, before the change was committed | A request cannot be built from an incomplete input. |
| SIGTERM made a worker report its rejected threads as an internal error, which failed a job. | The rolling restart of `repeated-work` | A closing worker sends no events. |
| 200 jobs filled three disks of 700 MB, and all waited for each other: none finished in 254 s. | Local processes | The younger half discard their output. All finished in 260 s. |
| In that run the chunks of full workers moved to their replicas as further tasks, over 1,000 on one worker, and one worker ran out of heap. | The same | A worker limits its scan tasks by its heap. A further run finished in 250 s without a heap error. |
| A job failed for having lost 8 coordinators, although pauses and partitions were counted among them. | A fault about every 15 s, and passes of over an hour | An owner that finds itself alive withdraws the count. That run was stopped after 20 minutes, since no job was near its end. |

## Repeated work

In percent of one pass of 50 s, by `repeated-work`; [recovery.md](../docs/recovery.md) has the method.

| fault | whole-chunk loads | streamed scans, on a busier machine |
| --- | --- | --- |
| killed owner | 2.9 | 7.3 |
| no coordinator | 3.3 (150 s) | 6.8 (10 minutes) |
| pausing worker | 1.2 | 4.9 |
| cluster restart | 1.9 | 3.3 |
| no quorum for 150 s | 0 | not run |

With streamed scans, the killed owner and the cluster restart resumed from nearly the same checkpoint (10,258 and 10,222 chunks). By reading, the
other 4 points are read-ahead, which a surviving worker counts as executed although it skips cancelled tasks. That amount would not grow with the pass; no run has confirmed it.

A fault run of 29 minutes (seed 13, `--gap-seconds 50`, 7 kB/s for each worker, whole catalog of 15,000 objects) had 38 faults, among them 7 emulated power losses and 7 overlaps, and no
violation. Its 21 completed jobs took a median of 6 minutes. The p99 of lookups was 53 ms, and 0.82 s in the worst 10 s.

## Cost

The survey day with 80 scans on 8 workers of 2 cores, 600,000 objects and 10 MiB/s for each worker, on an idle machine of 32 cores, in three alternating
runs: 10,298 to 10,425 scans per hour before 9d99069 and 10,324 to 10,554 with it, at 361 to 386 and 351 to 383 s of processor time.

1,000 jobs with large states (medians, distinct counts, 200,000 groups) on 6 workers of 1.5 GB took 60 s with 128 scan slots, without a heap error. With the
default of 360 they did not finish within the limit of about 70 s. Collections took a third of the workers' time even so, and the p99 of lookups in those cold processes was
113 to 127 ms for one row and 178 to 266 ms for ID lists.

## Counting each job by itself

The read-ahead guess was right. With a chunk counted only if its task was running or a slice began, the killed owner repeated 2.5% and an outage of 20 s 3.6%.
But the sum over six jobs had hidden the worst one. `repeated-work` now counts each job from the workers' logs, and a rolling restart repeated 8% of a median's pass.

| change | worst job |
| --- | --- |
| None | killed owner 3.1, rolling restart 8.0 |
| The next owner adopts the running tasks (1e85e835) | killed owner 0; rolling restart 9.1 and 17.2, so the guess that its two takeovers were the cause was wrong; outage of 10 minutes 15.8 |
| A worker seals on SIGTERM | rolling restart 0, 0.2 and 0. The workers now take longer to stop, so little is left when the coordinators restart. |
| The checkpoint names the worker of each moved chunk | outage 1.3. The workers had finished the scan alone, but the new owner divided the chunks differently, and a partial is adopted whole or not at all. |
| A large state is sealed every 3% of its pass, not 4% of the query | cluster restart 3.7 and 4.1; before, 2.5 and 8.0 |

A worker has to tell a cancellation from a lost owner, and gRPC shows both alike. An explicit cancellation can be lost or overtake its task, so the worker
probes the owner instead. A checkpoint at shutdown would not have covered a crash or the open partials. The deterministic simulation does not run the
adoption; `AdoptableTasksTest` and the fault runs do.

## Many jobs on small heaps

The live heap was only 200 to 450 MB of 1,088. But 270 tasks rebuilt their states about every second, all were promoted, and a full collection of 120 ms followed
every 2 s. Single runs, on a machine whose load varied between 35 and 97, so the latencies are rough:

| design | jobs | seconds | p99 of ID lists, ms |
| --- | --- | --- | --- |
| Before | 1,000 | 179 | 182 |
| Faster mixed collections alone | 540 | 117, 91 | 1,153, 476 |
| 30 ms between seals for each task of the worker, and few merges start at once | 540 | 99 | 87 |
| That with faster mixed collections | 1,000 | 168 | 117 |
| That with half the young generation | 540 | 96 | 164 |
| 70 ms, fewer checkpoints, and no collector option (chosen) | 1,000 | 126 | 85 |

## The cost, measured against no progress at all

The first comparison was with a build that already sealed and wrote checkpoints. This one is with seals by time, checkpoints, replicas and adoption removed. Each run is
80 scans of the survey day in new processes, alternating.

| setup | scans per hour, with / without | processor seconds, with / without |
| --- | --- | --- |
| 30 ms, 10 checkpoints per second; idle machine, 8 workers, 3 million objects, 60 MiB/s | 12,165, 11,895, 12,891 / 12,427, 13,340, 12,688 | 344, 332, 336 / 322, 296, 296 |
| The same build; busy machine, 4 workers, 120,000 objects, 3 MiB/s | 7,514, 6,983, 8,044 / 7,206, 6,856, 8,198 | 191, 218, 197 / 172, 169, 157 |
| 70 ms, 2 checkpoints per second; as the previous row | 7,731, 8,427, 7,861 / 8,536, 8,523, 8,379 | 171, 165, 165 / 140, 149, 142 |
| That at 1 MiB/s, both builds at once | 2,782, 2,645 / 2,832, 2,856 | 233, 235 / 207, 189 |

In the last two rows the build without progress is an older one, with another scan policy, so they do not isolate the cost. Halving the seals and writing a fifth
of the checkpoints did not clearly reduce it, and no profile has shown where the processor time goes.

## Further findings

| finding | how | change |
| --- | --- | --- |
| A scan of hours progresses only every 5 minutes, so eight quick coordinator crashes would fail every job. | Reading | A job that waits for its workers again clears the count, up to 50 times. In seed 1303, 53 faults in 10 minutes took three jobs past epoch 15, and all completed. |
| Beside one user's 400 jobs, another's scan took 23 times as long as alone. A visit that opened with one rider was preempted by all later visits of the pass until it aged. | `OverloadTest`, now and then. The first guess, that the queue had drained too early, was wrong: slower reads made it 88 s. | Such a visit inherits their priority. At 25 reads per second the scan takes 2.4 s instead of 34. |
| A local node was started twice, because its command line is empty while `setsid` executes `java`. | `MetadataFaultTest`, once; the cause is by reading | The start waits for the command line. |

Seeds 1301 and 1304 ran for over 31 minutes each, before and after adoption, with 90 and 80 faults and no violation. Seed 9602 repaired every damaged result in time.
Fourteen full disks (seed 1305) failed no upload. The ledger mutant gave 6 wrong answers in 12 pauses. On separate machines, a power loss of all workers gave 163
`UNREADABLE_RESULT` violations for 171 jobs without `fsync`, and none for 394 jobs with it.
