# Large clusters and long strings

## Problem
Two kinds of query exhausted a 1.5 GB worker's heap, failed other users' queries, and were retried without end. A per-object MEDIAN over
a three-way self-join buffered all of one object's rows, and a 500 kB literal concatenated to each row made a vector of 8 GB.

## Clusters
A cluster of more than 12,288 to 65,536 buffered rows, by the memory limit, or of more than 8 MB, goes through the general operator, which spills.
Only that cluster does, since later operators rely on clustered output. Failing the query instead would refuse a valid one.
Four objects of 42.5 million joined rows each took 25 s on such a worker.

## Strings
| option | verdict |
| --- | --- |
| A limit on one value | To bound a batch it would be about 1 kB. |
| Splitting a batch after a failure | The consumer may already have used some of its columns. |
| Smaller batches from the literals' lengths, and a limit on a batch's computed bytes | Chosen. |

Batches shrink to no fewer than 1,024 rows for this reason, because all queries of the pass share them. A 5 kB literal now works, and the 500 kB one fails once,
within 2 s, by naming the limit. None of 393 small queries beside these three failed.

One parent's stored children form one batch up to four times the batch size; see [K14](bugs/k14-large-parent-exhausts-heap.md).
