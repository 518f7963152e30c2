# Appending rows to a release

## Problem
Adding a night's rows meant loading all rows again. The goals: an append of 0.1% takes at most 5% of a load's processor time and 1% of its space. After 365 appends with 7 versions
kept, the survey day is within 10% of a fresh load's, the lookups' p99 within 25% and the space within 30%, and a row has been written at most 10 times.

## Design
Only the chosen options were built. The numbers for the others are arithmetic.

| question | chosen | rejected |
| --- | --- | --- |
| Where do new parents go? | After the old ones, so index entries and child offsets stay valid. Their pages span the chunk, so a cone reads more of them until the chunk is sorted anew. | Rewriting the parents: they are 6% of the bytes. Merging by position: it renumbers rows, so index entries would need a key, and old releases a rewrite. |
| How are child files merged? | The writer stores its rows' positions as runs, and the merged child offsets. | Comparing `order_by` values while reading: every scan would read and compare those columns. A hidden column: exports would have to remove it. |
| How do index entries become obsolete? | A chunk that is sorted anew gets a new ID in the indexes. | Rewriting the shards: hashed keys reach all of them, and an index of detections is a quarter of their size. |
| How are IDs resolved? | All stored parent IDs go through the existing key shuffle. That also finds duplicates and adopted orphans, and samples the bytes for splits. | The ID index: its keys are hashes of VARCHAR IDs, and it has no positions. |
| Splits and adopted orphans | The affected files are routed as further input, so the chunk writer has no case for them. | Filtering in the writer, which reads a chunk once for each of its parts. |
| Replicated tables | Rewritten. | Several files, for a table that is 0.02% of the bytes. |

The key shuffle grows with the parents, not with the night. For a table without children, it is probably well above 5% of a load; we did not measure that.

## Which files to merge
A simulation of 100 chunks with at most four files gave these writes for each row. Append sizes are log-normal with a sigma of 1, and the base is one append.

| policy | 365 appends | 3,650 appends |
| --- | --- | --- |
| merge an older file once the newer ones have its size | 9.9 | 91.5 |
| a third of its size | 6.6 | 14.3 |
| greedy dual, with a stored credit for each file | 6.0 | 12.1 |
| **binomial schedule, estimated from the sizes** | 6.1 | 12.4 |

With equal appends, all chunks merge in the same night. Seven versions then peaked at 106% more space with greedy dual, whatever factor scaled each chunk's credits, and at 61% with the binomial
schedule. Scaling the older file's size by a hashed factor of 0.5 to 4 instead of 1.1 to 2.1 lowered the latter to 25%, for 6.5 and 13.1 writes.

## Reading
Profiles of 320 scans on 20 million detections after 365 appends, one run each on a busy machine. The merge is given relative to the decoding of the same run.

| merge of numbers | time |
| --- | --- |
| concatenate the files' values and gather them; copy runs of 32 rows or more | 0.62 |
| one pass of vector expansion for each file | 0.55 |
| **one pass over all files** | 0.37 |

The second was bound by unaligned loads and stores of the target. Merging is now 4% of a worker's samples. Small string dictionaries and numeric ones are merged, so results for each entry are
still cached. Code bitmaps are not: a chunk with several files decodes its codes.

## Results
[derived-releases.md](../docs/derived-releases.md#cost) has the figures. Space and writes meet their goals. On a generated base of 100 million detections, six appends of 100,000 took 11.9 and then 4.1 to 5.8 processor seconds,
and the first added 0.29% of space. A load of that size was not timed; five times that of 20 million is 160 s. The first append after a start mostly compiles code, and **misses the 5%**.

**The survey day's 10% and the p99's 25% were not shown**, and most runs missed them. A lookup reads a page of each column from each file, and searches each file of its index shard: of its 11% more worker time,
those took about 60% and 40%. Stopping at the first file that has a unique ID, and merging only the selected rows of a sparse read, are the next steps.

## Faults that the tests found
- The index shards of a derived catalog were placed by their qualified table names, which differ in each version, and so on other workers than their files.
- INTEGER IDs of the base were copied into a BIGINT buffer. Only one seed in seven has such IDs.
