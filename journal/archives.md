# Archives and changes of replication

## Problem
Losing all replicas of one chunk meant loading 600 TB again, and every old release kept three replicas.

## A restore is a load into a new directory
| option | why not |
| --- | --- |
| Restore the manifest as it is | A dropped release's directory has a tombstone, and workers cache tombstones. Deleting one races with the collector, which is where earlier losses came from. A derived release also has files in directories of which a new cluster has no record, so nothing would ever delete them. |
| A restore job of its own | It would repeat the reservation, the takeover, the retries, the space check and the directory guard of `LoadJob`. |
| **Another `ReleaseSource` for `LoadJob`, with a rewritten manifest** | The manifest hash changes, so `origin_hash` identifies a release across clusters, and a value-added catalog finds its parent by it. |

- The name of a restored file contains the directory of the load that wrote it (`..._from_ORIGIN`, or `@ORIGIN` inside it). Its key is thus a function of its name, and a restored release and its appends share objects with the original.
- The files of the first version need no directory in the manifest, so a restored manifest hardly grows.
- A restore takes the cluster's newest version as its base and shares that one's files, through the staging of derived releases. Restoring 100 nightly versions would otherwise store 100 copies.
- A restored derived release keeps an empty `BaseEntry`, because `BaseDefinitions` and `NestedChildren` check more if the base was itself derived.

## What counts as verified
- The uploading worker reads each file back. The coordinator then lists the archive, which catches a `file://` directory that is local to each worker.
- The record keeps the newest modification time of a verified file, by the store's clock. A listing then shows what was changed since, so `cluster health` finds an overwritten object without reading 600 TB.
  A list of ETags would be exact, but has 800,000 entries. The job waits a second if the store's times have no fractions.
- Failed checksums are entries in the metadata, by URL and key, so they count for all versions. They are not in the catalog, which is one entry of limited size.
- Only `release archive` and `release set --readers` write to an archive. Repairing it in the background would hide a store that loses data.
- The job's request is in the release's record, and its only other state is the archive. After a takeover it reads the uploaded files again.

## Deletions
Lowering adds no deleter. It replaces the placement, and the `SurplusReplicaDeleter` has two new conditions:

| condition | loss without it |
| --- | --- |
| With one replica left, the archived files have just matched their checksums | The archive was verified when it was written, perhaps a year ago. |
| The worker has the inventory of every version of the lineage | Versions used to move together. Now a file can be surplus for one and assigned for another whose manifest is not loaded yet. |

The second condition first skipped the replica, and `deletesMovedReplicasWhileNewVersionsArrive` timed out. It now waits up to 5 s.

An append inherits its base's placement, and so would have had one replica and no archive. It needs `--replication 1`, and the staging commit refuses a factor that changed during the load.

## Repair
`ReplicaIndex` counts an archived unit as restorable. A unit whose archived file is damaged would then keep the planner repairing for ever, which suspends all drains, so a worker reports
such a unit for a minute. The archive does not count while no worker answers; otherwise the first worker after a restart of the cluster would begin to download everything.

## Speed
Three workers, a coordinator and SeaweedFS shared four cores of a busy machine. The release had 530 MB in 30 chunks, from 638 MB of Parquet. Each series alternated the commands four times;
the first round, in which the load took 24 s, is omitted. Times are those that the command prints.

| three replicas | load | restore from S3 | restore from a directory | processor time of a restore from S3 |
| --- | --- | --- | --- | --- |
| copies between workers over gRPC | 12.1, 13.5, 12.3 s | 4.0, 4.0, 4.5 s | 2.9, 3.9, 3.2 s | 11.0 to 11.2 s |
| over the sockets of results (one change) | 12.0, 9.7, 7.6 s | 2.2, 2.0, 2.5 s | 1.9, 1.6, 1.8 s | 5.0 to 5.8 s |

The command's own start adds 0.6 to 1.0 s to each. Archiving took 4.5 to 6.4 s to S3, where the store used 7.5 to 10.7 s of processor time and the cluster 5.6 to 8.9 s, and 0.5 to 1.1 s to a directory.

## Beside the survey day
Twice, a benchmark of 16 scans and 20 interactive queries per second ran on 20,000 objects and four workers, with `repair.delay=5s`. Meanwhile the release was archived in a directory and lowered to one replica,
and two workers were killed and erased. No query failed or was wrong, and `cluster health` then listed no missing replica. The slowest measured interactive query took 168 ms, so the outage must have fallen
before the measured phase. `ArchiveLifeCycleTest` has queries during the outage.

## Left
- The rate of a repair from an archive was not measured; the sizing page uses that of a repair between workers. The ratio of a restore to a load was measured on one input.
- Repair between workers still uses gRPC. The sockets would probably halve its processor time too.
- A worker that is assigned a file with a damaged archived copy downloads it again every 16 s.
- Each of the two surplus replicas of a lowered release reads the archived file, so lowering to one downloads the release twice.
- One file is uploaded and downloaded by one connection. The eight files of a worker share its link, but a single chunk of 45 GB takes minutes.
- Nothing deletes an archive's unreferenced files, and no background task reads its bytes.
- Versions with different replication factors move independently, so a file that they share can have more copies than either needs.
- The listing of one URL is in the coordinator's heap, and was not measured at 800,000 objects. No real AWS endpoint was used.
