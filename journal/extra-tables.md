# Personal tables, external catalogs and value-added tables

## Problem
A query could read one release and its own uploads. The result of an eight-hour scan had to be downloaded and uploaded again, up to
5 million rows, and adding Gaia or photometric redshifts meant reloading 600 TB. The sizes to design for: 4,000 users with 40 tables each, some of 100 million rows;
a few catalogs of billions of rows; 200,000 chunks on 300 workers. Only the chosen options were built, so the others' figures are calculations.

## What a personal table is
| option | for | against |
| --- | --- | --- |
| A small release | Indexes, column reads and convoys. | All releases are one metadata entry, and every node holds every manifest: 160,000 of them are 50 MB in an entry limited to 1 MB. Each creation would wait for all leases. A row would need a unique ID and a position. |
| A child of the release that it came from | Joins by ID need no routing. | 200,000 files for each table, and none of it helps with the next release. |
| A second store of replicated files | Independent of jobs. | A second copy of repair, scrub, drain, tombstones and the cleanup after a crash. |
| **The result of the job that created it** | All of those exist. One commit completes the job and adds the name, so there is no state between them to recover. | No index, and a scan decodes all columns. |

One entry for each user lists the names and sizes, at about 60 bytes a table, so its compare-and-set also makes the quota exact. The list of parts goes to a file above 512 bytes.
With 12,000 tables the store held 810 bytes for each, so 160,000 take 130 MB. A query pays one shared write barrier and one read, since it must see a drop made through another coordinator.
A small table is cached by its job's ID and then is an upload to the planner.

The first version lost data. Deleting a job called the removal of its files without checking for a tombstone, and a synchronous `CREATE TABLE` deletes its job.
The test that wipes workers and reads the table from the last replica found it. The removal now refuses a record that is no tombstone.

## Joining a large table without moving the release
A hash join would shuffle 40 billion objects, and upload routing runs on one thread of the coordinator. So workers now route too.

| option | why not |
| --- | --- |
| Every producer writes one partition for each chunk | 100 million unsorted rows from 300 producers give 48 million blocks of two rows, each a read. |
| One partition for each worker | The map from chunks to workers changes during a query, and would have to travel in every request. |
| **Group by chunk ID first, then write each chunk once** | The small side crosses the network twice, but a chunk has one block of 500 rows. |

An upload's copies near chunk borders are removed by row number. That is wrong with many producers: a rerun numbers its rows differently, and a task can read
copies from both runs. Each copy now lists the row's lower chunks, and a task drops it if it has one of them.

A shared join table that spills makes the scan spill too. A worker therefore runs its chunks as successive tasks, each with routed rows of about 1/64 of its heap.
On 300 workers of 64 GB that needs more than 300 GB of routed rows. Three 2.5 GB workers joined 100 million routed rows that way.

Routing by ID searches the index once for each distinct ID of a 64 MB block. For 100 million scattered IDs at Hollis, that is 330,000 reads on each worker, about two minutes
at 3,000 a second, in the I/O class of lookups. With 16 or more tasks, each unit keeps one request outstanding; the effect on lookups was not measured.

At first every smaller input was routed, which was a wrong guess. A search costs about 4 microseconds, and the exchange of a row under 0.1:

| join by ID | routed | exchanged |
| --- | --- | --- |
| 4 million rows with 10 million objects | 7.1 and 9.7 s | 0.9, 1.1 and 3.3 s |
| 100 million rows with 200 million detections | 32 and 44 s | 15 s |

These runs were not alternated, and the slowest of each series was its first. A table is now routed by ID only to 32 times its rows, which at Hollis covers the whole default quota.
Raising a lone unit's outstanding requests from 2 to 16 gave no clear gain (2.2 to 1.9 s for 500,000 IDs).

The first rule also routed a cone of one catalog to another, which made an interactive cross-match a scan at production density. A cone now prunes both catalogs, also for a `LEFT JOIN`.

## Value-added tables
| question | chosen | rejected |
| --- | --- | --- |
| How does a row find its parent's chunk? | The release's stored IDs enter the loader's key shuffle as if they were input. It is sequential, and the later phases are unchanged. | The ID index: 40 billion random searches, and its 64-bit keys confuse about 40 pairs of string IDs. |
| Where are the files? | The catalog's record always has its parent's placements, changed in the same commit. A move completes once the receiver has both. | A new version of the release's manifest changes its hash, which splits convoys and invalidates every cache. A placement of its own drifts apart in repair. |
| How does a scan see them? | A combined manifest that keeps the parent's hash. A visit opens the union of its riders' tables. | A hash for each combination gives each its own convoy, and so another pass over the parent. |
| Where is a row whose parent is unknown? | In a chunk given by its ID's hash, which a lookup adds if the index lacks the ID. All catalogs agree on it. | Refusing the load: real photo-z tables have such rows. An index for each table doubles every lookup. |
| Dropping the parent? | Refused, naming the catalogs. | A cascade deletes data that the operator did not name. |

A lost value-added file does not hold back the repair of its parent: the joint condition applies only to receivers, and only while some worker has the file.

## Measurements
[The manual](../docs/extra-tables.md#speed) has the times. The 100-million-row table also survived a metadata backup, the loss of the store and its restoration.
`ExtraTablesTest` suspends five creations with a debugger (during the scan, before the parts, before their list, before the commit and after it), drops their sources and kills the owner.
Only the last was visible before the crash, and all five were complete and equal after it.

| fault, with 100 million rows | outcome |
| --- | --- |
| The owner is killed during the creation. | Invisible, then complete after 12 s in all. |
| A worker is killed during it. | Invisible, then complete after 26 s. The worker kept 764 MB of unfinished parts beyond the drop, so a job now records the workers that left while its last owner ran it. |
| During the routed join, the table is dropped, and then the owner and a worker are killed. | DuckDB's answer after 110 s, with one chunk rerun. The files were deleted afterwards. |

Beside 94 creations a second, one client's ID lookups had a median of 8 ms and a p99 of 33 ms. They had 23 and 45 ms before, on cold processes, and 5 and 14 ms after.
