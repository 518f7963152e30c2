# Previews of unfinished jobs

## Problem
A mistake in a scan of eight hours showed at its end. The scan's partial results already exist on the workers, but only the job's later stages can turn them into rows.

## Choice
**A preview is a second query that starts from the job's checkpoint.** Its last scan is planned for exactly the chunks that the checkpoint has, so that stage is complete, and the scheduler runs
the rest as usual. No operator knows of previews. It names the job's files as `JOB/NAME`, which is the only change on the workers.

| rejected | why |
| --- | --- |
| Asking the owner for its live ledger | It needs forwarding, fails during a takeover, and has no answer for an aborted job. A checkpoint is at most a minute older. |
| Running under the job's own key | The preview's files would count towards the job's disk quota until its end. |
| Computing the preview at the abort | An abort must stop the work, and the later stages may be what is slow. |
| The scans' admission queue | A user at the limit of slots would wait for the end of the previewed job. Previews have 8 slots on each coordinator, 2 for each user. |

An aborted job keeps its files for an hour only if they have at most 64 MiB for each worker, since large jobs are aborted to free space.

Two independent scans complete different chunks, so no set of chunks defines their answer, and they are refused. So are percentiles in two passes, whose bounds hold only for all rows.

## Measurements
Eleven jobs ran at once on 3 million detections in 192 chunks, on three workers of one core with reads limited to 200 kB/s, on a busy machine without the optimizing compiler.

| query | preview at 20 to 30% | at 85 to 95% |
| --- | --- | --- |
| `COUNT`, `AVG` | 0.25 s | 0.16 s |
| one row for each object | 0.08 s | |
| extraction of 890,000 rows, as CSV | 0.50 s | |
| join and `ORDER BY`, 580,000 rows | 0.59 s | |
| `MEDIAN` | 1.5 s | 6.2 s |
| `MEDIAN` and `COUNT(DISTINCT)` by band | 0.8 s | 18 s |

The cost is that of the job's later stages, for each request.

**The sample is even.** Workers visit chunks in the order of their reversed bits. In `ScanScheduleTest`, 10 workers scan 12,000 chunks; after 5% of a pass, each twelfth of the sky is within 30% of its share, also for a scan that joins a running pass.
A bound of 20% failed, with 60 chunks against a mean of 47.5: the workers' positions in that order drift apart, so it is about as even as a random sample. Small chunks finish slightly earlier than large ones.

**The estimated completion** of the jobs that are only a scan fell from 140 s at first to 71 s at a third of the pass, and then to 60 s; they ended between 50 and 83 s. Jobs with a sort or a join after the scan were estimated at up to 156 s near their end,
because those stages are charged the scan's time for each byte, and the scan was limited by its disk.

## Left
- A download of a preview that reads the job's own files breaks if the job completes meanwhile.
- `skyshard job` has no command for previews.
