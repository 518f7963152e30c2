# Files that several releases share

## Problem

A release owned one directory, and everything followed from that: a drop deleted the directory, each release had its own placement, inventory and
convoys, and staging verified every file on every holder. A nightly version must list files of its predecessors instead. Deleting such a file loses
data for all versions, so the design was chosen by how hard it makes that.

## Who may delete a file

These options were compared by reasoning; only the last was built.

| option | outcome |
| --- | --- |
| Hard links in each version's directory | The kernel counts references, so no deletion can be wrong. But a link needs its worker up and one disk. Repair, rebalancing, the scrub and the caches would all need a second identity, or treat 30 links as 30 files. |
| Reference counts, or lists of obsolete files, in the metadata store | A second record that can disagree with the manifests, as after a restore. Millions of names do not fit the store. |
| Each catalog record lists its directories | 3,650 directories for 30 versions are 4 MB in one entry, and merged files in a needed directory would never be freed. |
| **A file keeps its first name, and workers compare it with the manifests** | No state beyond the manifests. Every doubt keeps the file. |

`DroppedFileCollector` states the rule. Three details matter:

- The catalog is read after the tombstone. A paused worker's older catalog may know neither the dropped release nor the one derived from it.
- A LOADING record names its base, which then cannot be deleted. A pin would have needed its own cleanup after each kind of failed load.
- The catalog's format rises with the first derived load. `FormatLevel` sees only registered nodes, and an old worker that returned later would delete by directory.

## One placement

Independent plans would move a shared file to different workers for each version, and 30 versions would again cost 30. Sharing one placement file, as value-added catalogs do, fails because
splits and new tables renumber the units. `JointUnits` therefore joins the units of a lineage by cell or key range, one `MovePlanner` plans them, and one commit stores each version's part.
A worker shares one `ReplicaFile` among its inventories. In `SharedFileTest`, a new worker fetches each file of six versions exactly once.

A derived load cannot substitute a worker that is down, since the substitute lacks the old files. Accepting one replica of the new files would confirm data that one disk failure loses. Staging copies them to
further workers instead, as surplus replicas. These hold only part of a unit and so are in no report; a worker that finds no intact copy on its peers asks all others.

## Replacing a table

The manifest stores each table's YAML, so that a replacement reads its files as one load would. Deriving the definition from the schema, which remains for older and generated tables, loses the read options and cannot
tell declared types from inferred ones.

A dropped child leaves its orphans' entries in the parent's ID index. Lookups on value-added tables took any entry as proof of the ID's chunk, and would have missed rows. They now trust only an entry for a parent row.

## Scans

Versions form one convoy and share page reads (`VersionScan`), but not decoding or expressions: `visit` may be another table in each, and a column may have another type. `ChunkNumbers` gives a cell one number, since
a single split would otherwise end all sharing. Forcing common files through the page cache was rejected without a trial, because it would evict the columns that `ColumnCache` has admitted.

10 million detections, six appends of 0.1%, two workers limited to 20 MB/s each with direct reads; 14 concurrent scans of two columns, three runs after a first one. The two builds ran one after the other.

| scans | before | after |
| --- | --- | --- |
| all on one version | 2.45 to 2.63 s, 93 to 101 MB | 2.44 to 2.59 s, 93 to 101 MB |
| two on each of seven versions | 13.0 to 14.2 s, 500 to 535 MB | 2.45 to 2.57 s, 93 to 98 MB |

A damaged file of one version fails the chunk read for all attached scans, which then use another replica. Transfers of chunks to idle workers still apply to one version.

## Heap

Interning the manifests' chunks was considered, but an append changes most of them. `ManifestCache` keeps only the newest, the current and the recently queried manifests. Two caches kept all manifests alive regardless: that of `ChunkPruner`, whose
value referred to its weak key, and the ended jobs of `LoadSupervisor`. A class histogram showed the second.

12,288 chunks on two workers with one replica, a manifest of 2.8 MB, and 29 versions that each replace a small table; one run:

| | 1 version | 30 versions | after `drop --keep 1` |
| --- | --- | --- | --- |
| coordinator's live heap, with ended jobs | 32 MB | 176 MB | 164 MB |
| coordinator's live heap | 29 MB | 49 MB | 36 MB |
| worker's live heap | 30 MB | 70 MB | 28 MB |
| worker's files | 403 MiB | 481 MiB | 402 MiB |

Each load and publish took 0.5 to 0.7 s, and the first 1.1 s. The added disk space is the 29 manifests. A worker still keeps an inventory for each version, here 1.4 MB for 6,144 replicas.
Storing a manifest as a difference from its base, and one inventory for each lineage, would remove both.
