# Sentinel parent IDs, and tables without a position

**Problem.** An unknown parent ID kept all its rows in one chunk. With 0 for "no parent", 300,000 detections from the whole sky formed a chunk
of 7.2 MB under `--chunk-size 1MB`. Orbits, which have no position, could only be replicated, and so had no children.

## Sentinels
Loading 0 as NULL would change answers, and a declaration would leave the default wrong. The check of IDs therefore reports an unknown ID with over half a
chunk of rows. The two key phases then run again and treat it like NULL: their first pass has one position for each run of equal IDs, which
for a sorted file is one position for all its rows. That first pass still sends all runs of a sentinel to one unit.

The planner splits groups and windows as it does for NULL, and joins locally only if one input is proved to lack the sentinels. The proof folds a
condition for each sentinel under a guard of the plan cache, so `object_id = 5` keeps its plan, which is never reused for 0.

Sentinels have no entries in the ID index. It is shared by the parent table, so an upload with many zeros would be routed to every chunk for no match.

With 20 of 100 million detections under the ID 0, the largest of 192 chunks had 10.4 MB, and the median 5.4 MB.

A join of two child tables that may both have a sentinel is an exchange. Splitting it like a group is not built.

## Tables without a position
IDs are hashed to evenly spaced HEALPix indexes of the release's chunk map, each with 1/8 to 1/4 of a chunk's bytes, and the ID index locates them.
Two options were rejected without building them. Hashing to all indexes would give a million orbits 200,000 files. A chunk map of their own would need a
second kind of placement unit, only to save the index.

The rows of such a table's child have a displacement of 180 degrees, so regions prune nothing there.
