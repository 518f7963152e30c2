# Repair from verified replicas

## Problem
- Health counted registered workers. A worker that restarted with an empty disk was healthy, and stopping a second one made queries
  fail while health showed no unavailable chunk. A moved replica was deleted after a check of the other replicas' sizes only.
- A release had one move at a time, committed at its end. A death during a slow move got no repair, and a return cancelled nothing.
- A worker copied on one thread at 64 MiB/s, so an empty 6 TB disk left 2,000 chunks short of a replica for 25 hours.

## Choice
**Coordinators poll workers for their verified units.** Records in ZooKeeper would need no polling, but would be 600,000 entries that
change with every copy. A worker's list is about 6 kB, and is omitted while its fingerprint is unchanged. A coordinator sends at most 200 requests per second.

**Every round plans again.** A queue of moves would need a rule for each way in which a move becomes obsolete. Instead the planner starts
from the current placement and keeps a move only if its reason still holds, so preemption and cancellation need no code of their own. A plan takes
0.11 to 0.18 s for 200,000 units on 300 or 1,000 workers (warm JVM), and is skipped while nothing changes.

**Lacking a replica for `repair.delay` is the only kind of failure.** Refilling an empty disk in place cannot take less than 6 TB / 2 GB/s = 50
minutes. Its units are therefore restored on 40 workers, and balancing fills it afterwards. That doubles the traffic. Meanwhile the worker
copies from the other end of the list, and the first finished copy counts.

**Placements stay whole files.** Deltas would be a new stored format. A placement is 1 MB and every worker fetches it, so commits are spaced to 40 MB/s in total.
A hundred intermediate placements for each failure would fill every node with gigabytes a year, so only their three holders keep them.

**Deletion reads all assigned replicas**, three times the moved bytes, in the lowest I/O class. Trusting the size would delete the only
intact copy of a unit whose other replicas are damaged; `ReplicaRepairTest` has that case.

## Measurements
[scaling.md](../docs/scaling.md#repair) has the setup and the runs with a killed worker. All ran on one shared 32-core machine with other load.

| change | measure | before | after |
| --- | --- | --- | --- |
| receivers are not sources | GB on the busiest disk, 20 simulated failures of 6 TB | 352 to 783 | 300 to 601 |
| two workers share one copyset at most | the same | 300 to 601 | 300 |
| empty disk restored by all workers | seconds of copying, 8 workers, 20 MB/s, beside scans | 33, 36, 37 | 39, 61, 32 (alternating); later 23, 22, 23 |

I expected the last row to halve, and at first it gained nothing. The empty worker serves no scans, so its whole disk is free, and the former limit of
64 MiB/s is above that disk's rate. And at 55d32a1 repair got only 0.22 of the reads, on disks that were 0.81 busy: a killed worker took 61, 62 and 66 s at 10 MB/s, and 27, 28 and 37 s at 20 MB/s.
Later builds match the scheduler's weights. The likely cause is the pacing change of 75ca861, which was not measured by itself. The run of 61 s spent 27 s on its
last tenth; its cause is unknown, and no later run had such a tail. Seven sources can supply 2.3 disks and twenty 6.7, so the gain should grow with the cluster.

## What failed
- The least loaded worker as receiver would give a newly added worker all 6 TB. A receiver's share is limited to 3% of the missing bytes.
- Keeping every earlier move let one slow receiver hold a repair for as long as it made any progress. The share now shrinks with the remaining bytes, and a receiver
  keeps at most twice that. With three receivers, one of them at 100 kB/s, 623 units took 13 plans and 18 s. The slow receiver still keeps one unit.
- Appending every new replica last left scans 5.2% out of balance after adding a worker. It now takes a live donor's rank.
- Reusing every undeleted copy that improved the balance made donors take units back during a move. Only workers 3% below the mean do so.
- The stall timer first started before a worker had anything to copy, and excluded idle workers.

## Remaining costs
- The final commit balances scans again. That changes the scanned replica of 7,500 of 200,000 chunks, which older and newer scans then read twice for one pass.
- A transfer costs 5 to 11 s of processor time per GB, both ends together (two workers in one JVM, including the receiver's start). It has not been profiled.
- A worker that restarts forgets which files were damaged, until a read or the scrub finds them again.
