# Weights, disk space and outages

## Problem
Every worker got an equal share, so disks of 1, 2 and 4 units were full at 3/7 of their total. A load kept its first placement even on a full disk (FAIL82). A rack that was
down for a minute started the repair of all its data, which could take the space that jobs need (FAIL81). The scrub's fixed 8 MiB/s needs 93 days for 64 TB.

## Weights
- **The weight is part of a worker's registration**, so every planner has it without another input. Version 0.5.0 reports none; while such a worker takes part, all weights count as equal.
  A failed disk lowers the weight only at the next start. Until then the free space limits the worker.
- **Shares are limited by failure domain** (`WorkerShares`): no domain gets more than one replica of everything, and the others divide the rest.
- **Copysets** still come from ten permutations, in which a worker now occurs in proportion to its share. On 450 workers of 1, 2 and 4 units with 200,000 units, over 98% of the disks are filled when the first is full, with fewer than 4 copysets for each worker.
- **Each release is spread by itself**, since a scan reads one release. One plan for all releases would balance the disks, but could leave a release on few workers. The other releases
  decide only the rounding: a load starts from each worker's excess, limited to half of a small unit. Without that, every release of one chunk goes to the same heavy workers. 500 such releases now fill the disks to over 95%.
- **The rebalancer leaves workers alone that are within one unit of their shares.** Comparing loads relative to the weights, the obvious rule, would move every small release to the heaviest workers.
- **Light workers also give up units** above 110% of their share. One worker of weight 1 among 23 of weight 4 has 3.9 times its share after an upgrade, while the others have 97%, so no underload would show.
  The rule excludes workers near the mean weight, which is why equal clusters move nothing.

## Loads
The planned placement depends only on the load's record, so it is the same in every attempt. `PlacementFitter` adapts it to the free space and to the chunks that the workers list as written.
Storing the free space in the record instead would not have helped a resumed load.

A release's size is unknown until it is encoded: a generated one had 0.81 of its estimate, and a Parquet catalog 0.94 of its files. A wrong refusal is worse than a late one, so the refusal
uses a low estimate (0.7 of the generator's estimate or of Parquet input, 0.4 of other input, never more than of the values), and only for a new load. The fitter does not need the
estimate's scale: when space is scarce, it fills all workers in proportion to their free bytes. The temporary files are divided likewise, or they would fill the small disks first.

Measured with six workers on file systems of 100, 200 and 400 MiB, two replicas and `disk.reserved_bytes=1m`:

| after | fullest disk | emptiest disk | all disks |
| --- | --- | --- | --- |
| one release | 40.6% | 38.2% | 39.6% |
| three | 76.5% | 73.6% | 74.2% |
| eight | 89.9% | 88.0% | 88.6% |

A release of 1.1 times the size of all disks was refused by a command that took 3.9 s. With one large worker stopped at 88.6%, the repair ended at 89.9% of the fullest disk, `cluster health` named 321 MB without space, and a job completed in 2.4 s.

## Outages
- **A second reserve**, instead of denying repair the existing one: checkpoints and the repair of results must still work when spills have taken the jobs' space.
- **An outage is three absent workers, of which one has been absent for `repair.delay`.** Counting them at once would make every start of a cluster an outage. Its workers stay held while the others return, or a booting rack would start a repair for its last two.
  A share of the cluster was rejected as the threshold: a rack of 10 among 450 workers is 2%, and so is one worker of 50.
- **Maintenance is an end time in the catalog.** Its end starts no outage, since the operator has chosen the delay. The times of outages are in memory, like those of `repair.delay`, so a restart of all coordinators starts them again.

## Deleters
The only new one is `DiskBalancer`. It deletes an original after `repair.deletion_delay`, if the copy on another healthy disk has just matched its checksum and was synced. Under the name's lock it checks again that the copy is the same file and the one that is read.
Deleting at the rename, as a replacement does, would fail the reads that have already resolved the path.

## Left
- An append or a value-added catalog is checked only against the total space, since its rows may fall on few workers; it names a single full disk later.
- Releases of a few chunks do not move to an added worker. New ones prefer it.
- The planners of several releases each see all of a worker's free space. The worker enforces the reserve, and its moves are planned again once it has no space or stalls.
- A pass over results starts again after a restart. Only the scrub of releases keeps its position.
- A scan's first replicas are balanced by bytes and not by weight or cores; the assignment of scans corrects that by their lag.
