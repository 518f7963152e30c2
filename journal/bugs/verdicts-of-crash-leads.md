# Verdicts on the leads and known issues of 0.4.0 that may cause a crash or a hang

Models found them by reading, or in single runs.

| lead | verdict | evidence |
| --- | --- | --- |
| A demoted query keeps the lookups' memory pool. | Fixed. Its scope chose the pool once, and outlived the demotion while a task ran or a file existed. Each scan task now takes the scans' pools. | `BlockedTaskTest.reservesTheMemoryOfADemotedQueryOutsideThePoolOfLookups` |
| Chunked uploads write on the lookups' carriers. | Fixed. | [HANG23](hang23-hung-disk-blocked-tasks.md) |
| `PartialPacker` keeps its permits while a write blocks. | Fixed in its effect. By reading, no job hung, since the coordinator packs the partials itself after 4 s, but each call left a waiting thread. The wait now ends with the call. | `PartialPackerTest` |
| Loads share CRASH21's leak. | Fixed with it: they use the same decoder threads. No load was run for this. | [CRASH21](crash21-decoder-buffers.md) |
| A worker held 314 MB of `long[]` after heap errors. | Fixed, if the cause was the same. A worker of the second soak test held 146 MB of them, and in a later heap dump most were in the pools of threads. | [CRASH23](crash23-unreserved-aggregate-state.md) |
| Four downloads of rows of 11 MB broke. | Fixed. They ended the coordinator of the first soak test. | [CRASH24](crash24-repeated-values-in-downloads.md) |
| `REGEXP_LIKE` and a moving `MODE` ignore cancellation. | The first is fixed, and the second refuted. | [HANG22](hang22-kernels-ignore-cancellation.md) |
| `UsageLedger` rereads its backlog for each 500 changes. | Fixed: it reads it once. | `UsageLedgerTest.readsEachChangeOfABacklogOnceWhileItMerges` |
| Outcome records fill a user's share of the metadata. | No crash or hang, by reading; not run. The quota refuses only that user's new jobs, until the records expire an hour later. `HeapQuota` gives a user up to 43 MB of a member's 128 MiB, or an estimated 50,000 records. | [The design](../idempotency-keys.md) |
| N12 | No fix. Nothing is lost, but a hole in the log cannot be told from damage to acknowledged writes. | [Entry](metadata-log-written-out-of-order.md) |
| N13, N14 | Fixed: page metadata and parent rows spill. | [Entry](n13-n14-large-chunks-exhaust-heap.md) |
| N15 | Not reproduced: an append succeeded while each of three workers lacked another table's files. | `DerivedReleaseTest.appendsWhileEachReplicaOfAUnitLacksAnotherFile` |

## Soak tests

Two workers and one coordinator had 1 GB and two cores each. One user ran two of 16 workloads at all times: the queries, uploads and downloads that had shown
CRASH21 to CRASH26, CRASH28, HANG22, HANG27 and HANG28, and downloads of rows of 11 MB. Faults of disks and networks, and HANG29, were not included.
Another user sent five lookups per second and a scan every 2 s, and compared the answers. Other work overloaded the machine's 32 cores.

| build | duration | load average | lookups | nodes |
| --- | --- | --- | --- | --- |
| Before these fixes | 5 minutes | 32 to 46 | p99 5.5 s; 217 of 1,477 above 2 s | The coordinator exited during the downloads of long rows. |
| With the fix for long rows | 16 minutes | 37 to 67 | p99 0.29 s; none of 4,764 above 2 s | Ten heap errors during `ARRAY_AGG`, and a worker exited. |
| With the fixes for `ARRAY_AGG` and the pools | 11 minutes | 36 to 106 | p99 0.13 s; none of 3,267 above 2 s | No heap error and no exit. |

No answer was wrong in any run. 70 s after the last, the live heaps were 40 to 49 MB, from 35 to 36 MB, and each worker had one more file. The nodes had 18 to 54 more descriptors,
and the coordinator and one worker 85 and 53 more threads; whether those end later was not observed.
The last run was too short to be conclusive: the second had its first heap error after five minutes, and lost its worker after twelve.

`46d7d5ca` then ran for 30 minutes at a load average of 25 to 111, with no violation. The 8,895 lookups had a p99 of 0.13 s and a maximum of 0.9 s, and none of them or of the 849 scans failed.
70 s later the live heaps were 41 to 51 MB, from 36 MB. The coordinator and one worker still had 95 and 53 more threads, and the nodes 18 to 53 more descriptors.

## Threads and descriptors after a soak test

They are idle pools, and no leak. A soak test of 75 s left about as many as that of 30 minutes, and they were counted by name 70, 190 and 320 s later.

- A worker's 59 additional `http` threads ended at about one per minute. The coordinator's additional threads fell from 62 to 53, and the others belong to pools that start on first use: result encoders, upload readers, RPC threads and fork-join pools.
- A worker's additional descriptors were 37 to 40 Parquet files, which `FileCache` keeps for a day, and 4 pollers. The coordinator's were 18 pollers. None of these counts changed.

## Queries of 15 stages while workers are killed

The fuzzer's queries once seemed to restart for minutes with a worker killed every 3 s. A job of 14 chained aggregations, which takes 5 s on three warm workers,
had 104 of its 115 units after 100 s and 31 kills, when the run was ended. No accepted output was revoked or reset, and only 56 units were assigned again.
So that job was slow, but did not restart. Its processor time had tripled, as no worker lived for 10 s, and each stage waits for the holders of its input. The fuzzer's own queries were not run again.
