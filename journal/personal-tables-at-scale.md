# Personal tables at catalog size, INSERT and sharing

## Problem
A personal table was a job's result: no index, no parent, no append, and no second reader. Predictions for every galaxy could be stored, but each join exchanged them.
There are two lifecycles of files, those of jobs and of releases, and a third was ruled out. Only the chosen options were built.

## A table with WITH is a hidden catalog
The job stores its result as before, but does not commit it. Its thread then runs an ordinary load whose splits are ranges of that result (`ResultSource`), and one commit completes the job and
lists the staged catalog in the user's directory. The parts are never listed, so the workers collect them. A job's next owner resumes the scan from its checkpoint, and repeats the load under a new name.

| question | chosen | rejected |
| --- | --- | --- |
| Where does the load read? | The replicated result. A load reads its input twice, and needs equal bytes after a worker's loss. | The query's partials: a rerun orders its rows differently. |
| When is it visible? | The catalog stays STAGED, and the directory alone makes it visible. | Publishing: a switch waits for all leases, and would not be atomic with the job. |
| What is its name? | Random, and `listReleases` omits it, so a caller must ask for it explicitly. | The user and table in the name: health reports and plans would show them. |
| Who drops it? | The commit that unlists it. `AbandonedCatalogs` drops those of failed attempts, with checks of the job's record and the directory. | The job's removal: a paused former owner can begin a load after it. |
| Dropping the parent? | Refused. The operator can delete a table by its catalog's name, and its queries then say so. | Keeping the result as a fallback doubles the space. |
| A parent with one replica and an archive? | Refused, in both orders. | Archiving users' tables. |

**The catalog is one metadata entry, so these tables are limited to 400 for the cluster.** Every worker also reconciles each of them. More would need one entry for each lineage, and leases that cover them.

## INSERT
| table | method |
| --- | --- |
| with `WITH` | A derived catalog that appends. The commit requires that the directory still lists its base; otherwise the load is repeated from the same result. |
| other | The job's result becomes a segment. The job copies the last segments while each is below 64 KiB or twice the later rows, up to 64 MiB. Files never move between jobs, so their collection is unchanged. |

A value-added catalog could not be a base. It now can for these loads: the parent decides chunks and placement, the base supplies the kept files, and a combined manifest names each file's directory,
since a file's name has the table name of the version that wrote it. The manifest's parser still refuses it, because the shards of a child's own indexes are not mapped.
Such a load also no longer needs every worker of its parent: it stages surplus copies, as an append does. Otherwise one dead worker of 300 would fail an eight-hour job.

An append reads all IDs of the table or its parent (see [appends.md](appends.md)), so it costs more than its rows. Routing a few IDs through the parent's index would remove that, but its keys are hashes of text IDs.

## Grants
They are in the directory's entry, which every query reads after a write barrier, so no lease or cache is involved. The same commit maintains an index from grantee to owner, for listings.

- A job can run long after its client has given up. `INSERT` and `GRANT` therefore apply only to the version that existed at submission, and a `GRANT` omits the grantees that were revoked since. A counter orders them, since two clocks could not.
- A shared function runs with its caller's grants. With its owner's, sharing a function would share a model that the owner did not name.
- A grantee may read a table whose parent is proprietary. The parent is pinned as storage only: the planner still cannot name it, and results and listings omit its name.
- Small tables are cached by job ID, with the first reader's table name. Each reader now gets its own name.

## Measurements
[The manual](../docs/extra-tables.md#speed) has the times. A creation took 0.55 to 1.28 times the load of the same 10 million rows, against a goal of 2.

**An INSERT of 0.1% took about half of a creation, which misses the goal of costing only its rows.** With an ID, shuffling and checking the stored IDs took 3.5 to 5.5 s, and all writing 0.6 s.
With a parent, the three phases on IDs took 2.2 to 2.8 s, and writing 2.1 to 2.6 s, since each touched chunk reads its parents' keys again.
A Bloom filter of the new IDs, applied where the stored ones are read, should remove most of the shuffle. For an ID table the same phase also samples sizes for splits, which must stay.

Creating 400 tables of 20 rows, four at a time, took a median of 0.79 s each for the first hundred and 0.85 s for the last. With all of them, an ID lookup on the release took 1.5 ms,
a query of `TAP_SCHEMA.columns` 40 to 140 ms, and each idle node at most 2% of a core. That release had 13 units; manifests of 200,000 chunks were not tried.

A load first kept its job's slot for interactive jobs, so 24 waiting inserts could block those of all users. It now frees that slot, and waits in a fair queue of eight loads for each coordinator.
A scan keeps its slot, which bounds the uncommitted results.

## Left
- `cluster health` prints a row for each of these catalogs, and `EXPLAIN` shows their names.
- For a grantee, `EXPLAIN` of a table with a proprietary parent shows the parent's chunk count, and estimates that depend on the chunk of an ID.
- Previews and the job's progress do not cover the load, and neither does the check of the execution duration.
- A metadata backup does not protect a table from later merges by `INSERT`, as it does not from `DROP`.
- `order_by`, `indexes` and `generated_id_column` are not properties of `WITH`.
- The fault tests kill processes. None pauses or partitions them during these statements under load.
