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
those took about 60% and 40%. The search for an integer ID now ends at the first file with its row; that change's own gain was not measured. Merging only the selected rows of a sparse read was not tried.

Two later pairs of survey days with the present kernel, before that change, gave 0.90 and 1.05 times the scans per hour and 1.06 and 1.03 times the processor time. The machine was too busy to compare p99s:
that of one row by ID was 39 and 10 ms on the fresh load, and 25 and 8 ms after the appends.

Three pairs after that change gave 1.28, 1.05 and 0.73 times the scans per hour, while the fresh load itself varied by a factor of 2.2.

In a profile of warm appends, writing chunks took 70% of a worker's samples, reading the stored IDs 9% and checking them 6%. A filter before the key shuffle could therefore save at most 15%, and was not built.

## Faults that the tests found
- The index shards of a derived catalog were placed by their qualified table names, which differ in each version, and so on other workers than their files.
- INTEGER IDs of the base were copied into a BIGINT buffer. Only one seed in seven has such IDs.

## Attempts that wrote different bytes
All attempts of a load use the same file names, which is safe only if they write the same bytes: a paused worker may copy its file after the commit. The units that read the base depend on the live workers and the
placement, and their numbers reached the output in three ways. `DerivedLoadTest` showed different files for another worker count and for another placement; the late copy itself was not reproduced.

| use of the unit's number | now |
| --- | --- |
| The sample of unattached rows, and through it the splits and the chunks' numbers | Keyed by the base's chunk |
| The chunk of a rewritten row without a position | The same |
| The order of tied rows from several chunks, as when a sentinel ID gets its parent | The rows carry their chunk through the shuffle (`BaseChunkColumn`) |

One unit for each chunk would also be deterministic, but every written chunk reads from every unit. A name for each attempt would leave unlisted files, and repeat finished work.
An input file that changes between attempts without a new size or modification time still gives different bytes, which the workers find and replace ([N3](bugs/n3-attempts-with-different-bytes.md)).

## Recognizing a repeated file
The first digest covered the size, 32 blocks of 8 KiB and the read options. It refused a file of 640 kB that differed in one byte, and accepted the same file again with `header: true`, which doubled its rows.
Hashing all bytes would read the input twice, and still accept a recompressed file. The digest is now the sum of the rows' hashes, computed where they are decoded anyway. The error therefore comes after the rows are partitioned,
but before a chunk is written. Its cost for a full load was not measured.
