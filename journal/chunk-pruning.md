# Chunk pruning and the ID index

**Problem.** A coordinator must turn a region into chunks in microseconds, with 200,000 chunks, and must never drop a row:
a detection can lie outside its object's cell, an orphan can lie anywhere, and one coordinate can be NULL.

## Regions
Covering the region with HEALPix ranges is the usual method. For a child table it needs a margin, and one margin for the
whole release lets a single outlying row widen every query. We use a tree of bounding circles over the chunks in HEALPix
order instead, so an outlier enlarges only its own ancestors. A leaf is then tested against the real cell, four orders deep.
Only this design was built. With 196,608 chunks (one thread, loaded machine):

| Operation | Time | Chunks |
| --- | --- | --- |
| build the trees of two tables | 0.43 s | |
| cone of 0.01 degrees | 12 us | 1.24 |
| triangle of 0.02 degrees | 25 us | 1.23 |
| cone of 30 degrees | 0.8 ms | 13,440 |

A row with a NULL ra has no position, yet it matches `dec BETWEEN ...`. The writer therefore measures such a row as if the
missing coordinate were its parent's. A half-open range such as `ra < 10` would wrap around the whole sky, so it is first
limited to the column's stored range.

## Column ranges
Minimum and maximum of 62 columns for 200,000 chunks would be 100 MB as floats, and useless for fluxes, whose range is the
same everywhere. The manifest keeps them for the four columns of a table whose mean chunk range is narrowest, and below a
quarter of the table's. Chunk entries stay serialized until used: the manifest is 45 MB on disk and 52 MB in the heap.

## ID index
Sorting by the ID itself needs a sampling pass to choose shard boundaries, and a second implementation for strings. The
index is sorted by a 64-bit hash instead, which is one-to-one for integers. Shards are equal key ranges whatever the IDs
look like. A collision between strings only adds a candidate row, because the query still evaluates its predicate. The
cost is that keys do not compress and that a range of IDs cannot use the index. A cached search takes 7 to 14 us.
