# Bursts of short jobs

## Problem
In a list of 80 deep scans, most cores were idle during the submissions and while the results were stored ([deep-convoys.md](deep-convoys.md)).
`measure_job_bursts.py` isolates that part with 80 simultaneous scans of 2,000 objects. On 9581ffdf the last was submitted after 59 ms, but the first completed only after 141 ms and the last after 310.

| nodes | ms for each job | largest shares of the samples |
| --- | --- | --- |
| workers | 21 | `mkdir` 28%, creating the file 15%, `fsync` 7%, deleting 6%, compilation 20%, scanning 7% |
| coordinators | 12 | ZooKeeper's client thread 10%, waking and parking pool threads about 20%, compilation 19%, planning 4% |
| metadata members | 7 | nearly all in passing single requests between threads and sockets |

Two guesses were wrong. The syncs were a small part of storing a result. And the [usage total](usage-totals.md) has no contention in the store: only a quota's lock in the coordinator serialized submissions.

## Changes
| change | reason |
| --- | --- |
| Requests that arrive during a ZooKeeper round trip become one `multi` (`RequestBatcher`). | A request's threads cost more than its work. A burst now sends about 50 batches for 800 reads, commits and barriers. |
| The members' worker pools are off. | [An earlier change](scan-fixed-cost.md) meant that, but an entry of the configuration overrode its system properties. The profile showed the pools. |
| A deleted small result's three inodes are renamed into a pool and reused (`ResultDirectoryPool`). | ext4 without a journal searches past every recently deleted inode, under the lock of `jobs/`. |
| Concurrent reuses share one thread for their renames, and the syncs of both directories (`RenameBatcher`). | Two syncs for each result instead of five. A write in a burst fell from 18.1 to 7.7 ms. |
| A new idempotency key is not read first, and the keys' 256 directories are created at once. | Two reads preceded each commit, and a missing directory would roll back a batch. |
| Under a quota, submissions count each other instead of taking turns, and share their reads (`SharedRead`). | Each held its user's lock for a barrier, four reads and the commit. This was not timed. |

A rejected batch applies nothing. Its cause is sent again alone, unless it came first, since it may have conflicted with an operation that was rolled back. The others join the next batch.
A batch whose outcome is unknown is never resent. Batches have at most 16 kB, because a member keeps its last 500 transactions in memory.
The figures here are for 32 kB, with which the 96 MB member of `MetadataCapacityTest` became unreachable in three of three runs.

A reused inode must have no open descriptor, or a slow reader of a deleted job would get another user's rows. Only a file that this process wrote, and never opened for a reader, is reused. That is the
usual case for short jobs, whose first download comes from the coordinator's buffer.

These are single runs of 4 workers with 2 cores each, on a shared machine at loads of 30 to 65. Later rows had also compiled for longer, so they show only the order of the gains.

| build | bursts before | ms until the last download | coordinators | members | workers |
| --- | --- | --- | --- | --- | --- |
| 9581ffdf | 40 | 316 | 11.8 | 7.2 | 21.1 |
| batches, no worker pools, reused inodes | 70 | 104 | 6.1 | 2.0 | 9.1 |
| and keys, which the client now sends | 110 | 91 | 5.0 | 1.5 | 7.2 |
| and shared syncs, and one commit for the start (since reverted) | 230 | 78 | 4.8 | 1.6 | 5.2 |

The mean job of the last row takes 22 ms to be planned and created, 14 to scan, 12 to store its result, 7 to commit it, and 8 to be downloaded, mostly for the download's barrier.

## Result
Three alternating runs on 32 idle cores against 987a29ea, with `measure_job_bursts.py --bursts 10 30 31 -- --set=scan.warm_up=false`. The goal of a third was not reached.
The second column includes the reverted commit for the start; the build without it has not been measured.

| | before | after |
| --- | --- | --- |
| bursts 1 to 10, ms until the last download | 372, 328, 306 | 255, 263, 271 |
| bursts 41 to 71, the same | 253, 221, 223 | 100, 96, 102 |
| their processor ms for each job | 51.3, 40.6, 44.1 | 23.4, 24.0, 23.9 |
| the peak day on 200,000 objects, thousand scans per hour | cut off by a time limit, 341, 484 | 495, 469, 519 |
| its worst p99 without the warm-up, ms | cut off, 634, 815 | 498, 869, 589 |

Compilation was still 30% of the samples at that age. The peak day's rows include `admission.scan_slots` of 600 instead of 360, with which all 400 scans run instead of 270.
Running 400 through one of two coordinators would need 1,067 slots. That was rejected, since workers of 1.5 GB already slow down with 360 large states ([durable-progress.md](durable-progress.md)).

## Rejected
- **A log of small results on each worker.** It needs one shared sync and no inode, and would save at most the 2.5 ms that files still cost. But repair, scrubbing, draining, collection and the
  operators' procedures all address `files/jobs/ID`, and the log would need compaction and an index. The pool changes no stored format. It does nothing while no job is deleted, but then no inode is recently deleted either.
- **One commit that creates and starts a job** (the commit "Create and start a job in one commit", reverted). A submission waited up to 10 ms for its plan, and 72% of a burst's jobs saved a write and a WAIT request.
  The mean wait for the start only fell from 18.6 to 17.4 ms, and the submission rose from 16 to 22. `JobCommitTest` also could no longer aim a fault at either commit, since their number depended on timing.
- **Starting tasks before the commit.** An attempt could then read sources that the record has not pinned.

The pool was measured only on ext4, and no test cuts the power during its renames.
