# FAIL37: a load during a rolling upgrade published files that older workers reject

**Found by** loading a child table while one of three workers ran 0.4.0 and all other nodes 0.3.0. The load succeeded, and a scan on an older replica failed
with "page directory version 4, expected 1 to 3".

## Options
| option | assessment |
| --- | --- |
| Write the old formats until the upgrade ends | Keeps every old writer, and a release would be stored worse without notice. |
| A flag for each feature | Each new format would need its own check, which is easy to forget. |
| One level in each node's registration, checked by coordinators | Misses this case: workers are upgraded first, so the coordinator is the old one. |
| The same level, checked by workers too (chosen) | A worker refuses to open a phase. Its error is CONFLICT, which 0.3.0 neither retries nor answers by dropping finished units. |

A new coordinator refuses a load, generation or publication before it changes anything, and postpones the takeover of a load. An old one has reserved the release's name by
the time a worker refuses; repeating the command resumes that load.

Refusing every `CREATE TABLE` or job would break upgrades under load. `ColumnFormats` therefore lists the types and fields of a stored column that level 0 reads, and
guards everything else, so a new type needs no check of its own. New functions store nothing but checkpoints, which an old coordinator restores only after it has planned the SQL itself.

## Limit
A node that is down has no registration, and is not counted. Counting absent workers would block loads after the permanent loss of one. If it returns with the old
version, its reads of new files fail with the error above; they give no wrong answer.
