# The fixed cost of a job

## Problem
An object scan of 10 million rows takes 20 to 40 ms, and as a job it took 40 ms more, so DuckDB won every lone object scan. A
client that timed each request showed, for a query that takes 2.7 ms synchronously (medians of 200, load 10):

| submit | wait | download | delete | total |
| --- | --- | --- | --- | --- |
| 2.8 ms | 16.4 ms | 7.3 ms | 8.1 ms | 34.6 ms |

The first guess was fsync, but one takes 0.6 ms there. A ZooKeeper write took 2 to 3 ms and a read about 1 ms, which is mostly
its chain of threads, and one session answers in order, so reads also queue behind writes. A job made fourteen writes, nine of
them barriers, and about twenty reads. The timelines below come from JFR's method tracing on the coordinator and the worker.

## What durability needs
Three writes in sequence: the record before the ID is returned, the result on its replicas, and then the phase COMPLETED.
Everything else can overlap or go.

| change | removes from the critical path |
| --- | --- |
| Any successful write that began after a request serves as its barrier. The commit that ends a WAIT is one. | 3 barriers for each WAIT |
| A change is first tried as a compare-and-set; only a refusal or the absence of a change needs a barrier. | 2 barriers for each deletion |
| A download reads the record without a barrier, since a completed result never changes. | 2 barriers |
| One watch on all records wakes the waiters. | adding and removing a watch for each WAIT |
| The phase EXECUTING is committed while the scan runs; checkpoints and results wait for it. | 1 write |
| Planning and the scan start while the record is being created. | 1 write |
| A coordinator reads its own latest commit from memory, until the watch reports another. | about 10 reads |
| The release's pin is assumed to exist, and the count of failure domains is read during the transfer. | 2 reads, 3.5 ms in one trace |
| The first download of a result under 1 MiB comes from the bytes that were just stored. | 1 RPC, 2 ms |

The shared machine was too loaded to time each change. Traces of the job at the 10th percentile, at loads of 30 to 40, from the start of
the submission to the end of the deletion, less the time from the first task to the complete result (the first row is a smaller query):

| build | outside execution |
| --- | --- |
| the first five changes | 34 ms |
| and commits read from memory | 23 ms |
| and the other three | 19 ms |

What remains: 3 ms to plan and create, 6 ms to store the result (two journal commits and a streaming RPC), 2 ms to complete, and
3 ms each to download and delete.

On an idle 32-core machine, before the last three changes, the cheap object scans took 30 to 52 ms alone against DuckDB's 21 to 39 ms;
they had taken 42 to 90 ms. The executor and the client also became faster in between.

## Rejected
- **Small results inside the record.** It would save the 6 ms, but a quorum of three members is two failure domains where
  three are promised, and a million retained jobs could hold 16 GB of metadata.
- **Writing a result in place, without a rename.** It would save one journal commit, about 1 ms, and give up the file store's rule that a
  name is either complete or absent.
- **Skipping the barrier for a job's phase.** A client could then see EXECUTING after COMPLETED through another coordinator.

## Extractions
A result was stored only after the scan, and each byte was read three times before the job completed. Now each large partial is
synced and replicated as it arrives, with the sync beside the checksums, and gathered partials start at 8 MiB so that there is
something to overlap. The wait for a 44 MB extraction fell from 162 ms (load 10) to 62-87 ms (load 24), together with the
faster file writer in [http-results.md](http-results.md) and faster scans.

A part stored early can be useless or out of date by the end. Parts that the result does not use are deleted, and a part is
stored again if one of its holders has left or restarted. The parts of a crashed owner stay until the job is deleted.

## Queued jobs
A queued job reported its position but never an estimated completion, although the manual promised one. It is now
`duration x (1 + position / running scans)`, where the duration is the moving average of ended scans, or twice the mean age of the
running ones if that is longer. Its accuracy has not been measured.

## Files of a small result
Counted by reading the code, a small job makes these requests from its submission to its deletion:

| | count | why it stays |
| --- | --- | --- |
| HTTP requests | 4 or more | The protocol: submit, wait, download, delete. |
| metadata writes until the download | 4 | The record; EXECUTING, which pins the sources before the first task; COMPLETED; and the download's barrier, which shows a deletion through another coordinator. |
| metadata writes afterwards | 2 | The tombstone and its removal. |
| file calls | 2 for each of 3 replicas | The write and the deletion. |

In a profile of 295433e3 with 16 clients and one-row results, writing those files took 51% of the workers' samples. The rename that was rejected above has therefore gone for
parts under 64 KiB. Nothing refers to a part before its write returns, every read verifies it, and the collector deletes what a failed write leaves.

| for each replica | before | after |
| --- | --- | --- |
| request messages | 2 and the stream's end | 1 |
| directories and files created | 2 and 1, the file in the shared temporary directory | 2 and 1 |
| renames | 1 | 0 |
| syncs | the file, and 4 directories after the rename | the file and 3 directories; the root only once in a process |

The share fell to 29% (one profile each, on a shared machine, with other changes in between). The whole job's processor time showed no gain through that machine's noise. By itself, writing and
deleting a 2 kB file from 16 threads took 4.5, 3.3, 3.6, 1.2 and 1.6 ms of processor time with the rename, and 2.8, 1.8, 1.7, 1.0 and 1.7 ms in place (alternating, load 140).

Writing uploads in place too failed `FailedSubmissionTest`: a cancelled upload must leave no directory. Most of the remaining time creates and deletes three inodes. Only a shared log of
small results on each worker would remove that, and repair, scrubbing and collection all assume files.
