# Power loss under load

## Question
Does a power loss under load lose anything that was acknowledged? Killing a process keeps the page cache, so no test on one machine shows a missing fsync.
Result storage, the job file collector and the usage totals have all changed since 0.3.0.

The smallest cluster that answers this has three machines, each with a metadata member, a coordinator and a worker, and a fourth for the client's record.

## Method
40f409c5 ran with TLS and default settings on virtual machines of 4 cores. For 255 s, five clients submitted jobs with CSV and Parquet results (181 bytes to 8 MB as CSV),
one created and dropped personal tables, and one generated and published releases of 10,000 objects. They recorded every acknowledgement.

A loss killed a machine's processes and discarded its unsynced writes. Each machine lost power once alone, and all three did four times; the last time, one was already down.
As a control, a file written without a sync just before the last loss was empty afterwards. The expected answers are Skyshard's own from before the faults.

## Result
| acknowledged | afterwards |
| --- | --- |
| 651 jobs, of which 649 were seen completed and 308 downloaded | All were completed, with the expected rows. |
| 96 personal tables, and the drops of 32 | 64 had the expected rows, and 32 were absent. |
| 16 published releases | All answered five queries as expected, and `release verify` found every replica intact. |

The check ran 30 s after the last restart, so repair could have hidden the loss of one replica, though not of all. On these disks any sync saves all creates and renames, and no block is torn.

One member logged a digest mismatch while it caught up. That was [a false alarm](bugs/digest-mismatch-in-catch-up.md).

## Appends and reused result files
### Question
Appends and the reuse of small results' inodes are newer than that run. Do they lose anything that was acknowledged? One machine of 4 cores that holds
all nodes answers this: every replica loses its unsynced writes at once, so repair cannot hide a missing sync.

### Method and result
2ad01d90 ran three metadata members, a coordinator and two workers, without TLS. Three clients submitted jobs of up to 2,000 rows and deleted 70% of them unread,
so that later results reused their files. One client appended to a parent and its child, and published each version. The machine lost power four times, after 20 to 31 s of load.
The expected rows were computed without Skyshard, and an unsynced control file was empty after the last loss.

After each restart, all earlier acknowledgements held: in the end 844 jobs with their rows, 1,786 deletions and 28 versions. `release verify` passed for the three newest versions each time.
