# Fewer bytes for each detection

## Problem
On limited disks a pass takes as long as its bytes, and narrow detections took 56. Files must stay standard Parquet, and cached scans
may lose at most 5%. A Zstandard library would double the decoding time ([file-encoding.md](file-encoding.md)).

## Method
The 20 million ordered detections of [deep-roofline.md](deep-roofline.md). Sizes are from the Parquet footers, except that of the bitmaps, which is
calculated. Times are those of the 40 detection and join scans as one shared pass in one thread, with the builds alternating chunk by chunk on one core of a busy
AMD EPYC with AVX-512. pyarrow, with its checksum verification, read the same values from old and new files.

## Changes
| bytes for each detection | before | blocks for each parent | unary codes |
| --- | --- | --- | --- |
| `ra`, `dec` | 16.02 | 9.42 | 9.33 |
| eight REAL columns | 32.08 | 26.23 | 25.65 |

- **Blocks for each parent.** [split-floats.md](split-floats.md) gave each byte position of a page one Zstandard block. The upper three bytes of a position are
  nearly constant within a parent, which a block of 4 bytes expresses, and the fourth has few values. The writer compares one block with one for each parent, and charges each for its decoding time.
- **Unary codes.** Exponents are about geometrically distributed. If the byte of rank r is r zeros and a one, every set bit ends a value, so one table lookup decodes a whole input byte.
  It is still a canonical Huffman code. Zstandard's limit of 11 bits leaves many faint light curves with codes of one length.
- **Shared pages** (1.5 bytes read). `mjd` takes the codes of `visit_id`, and the page directory points both at one copy. Each further column that the visit determines is free too.
- **Code bitmaps** (1.3 bytes read; 0.2 more stored). Neighbors share their visits. A topological sort of the dictionary makes each parent's codes ascend, for any `order_by`, so they are a
  bitmap. Parquet has no such encoding; like the row copy, it lies between the column chunks.
- **Runs for sparse flags** (0.92 to 0.39 bytes), wherever repeated runs alone halve a page of codes.

Files take 42.3 bytes for each detection instead of 55.8, and a pass reads 39.3. Of those, 32 are mantissa bytes of noise, and 2.7 are `detection_id`, whose
blocks of deltas mostly span a change of band.

## Limited disks
One worker with 4 cores and `scan.bytes_per_second=250m`, on a machine with a load of 85. Both versions ran at once, for three lists.

| | bytes read for each detection | seconds of each list | share of the disk's rate |
| --- | --- | --- | --- |
| 295433e3, input order | 57 | 5.34, 5.42, 5.32 | 81% |
| fde17783, ordered | 41 | 4.20, 4.16, 4.09 | 75% |

That is 1.29 times the throughput, and an earlier pair of runs, one after the other, gave 1.22. In both versions a list took 1 s more than its reads
([deep-convoys.md](deep-convoys.md)), so only a larger catalog can approach the ratio of the bytes, 1.4. We did not measure one.

## Cost on cached data
The planes are now combined straight into the column vector, which saves the PLAIN copy of a page, and only for the requested rows.

| build | time, relative to PLAIN |
| --- | --- |
| blocks for each parent, shared pages, runs | 1.026 |
| and unary codes and bitmaps | 1.031 |
| and whole pages of codes decoded straight into the vector, and parent IDs filled by run (only the former is kept) | 1.032 |
| and pages copied as four interleaved streams, for more parallel cache misses (removed) | 1.034 |

Four more runs of the final decoder gave 1.018, 1.036, 1.082 and 1.107. Storage had 18.5 to 20.3% of the samples in the three that were profiled, so most of that spread
is elsewhere. With 50 detections for each object, the ratio was 1.02, and a row takes 44 bytes instead of 56.

A lone scan hides less. One of three REAL columns and `flags`, on those short light curves, at about 7 ns for each row:

| decoding of `flags` | time, relative to PLAIN |
| --- | --- |
| two vector stores for each run | 1.10, 1.11 |
| filling the page with the common code, and one store for each run, within the general loop | 1.13 |
| the same, and floats decoded as ranges between their NULLs instead of by mask (removed) | 1.18 |
| that store in its own loop, and whole pages of codes and validity bits used without a further pass | 1.02 |

Four other lone scans took 1.07, 1.08, 1.16 and 1.16 times as long; the last two only filter and average compressed columns. **These miss the 5%.** Decoding all 17 columns of one light curve took
142 instead of 131 us with 50 rows (the fastest rounds: 101 and 120), and 147 instead of 145 us with 1,000.

Generating 10 million short light-curve rows took a worker 13% more processor time. The writer has since stopped dividing the low half of the planes, and rejects a division before it chooses
blocks; that was not measured. Loading 60 million detections with three replicas on 32 cores took 17 s instead of 32 s, in one run each, of which the slower had a busier host.

## Deep fields
The writer abandoned a dictionary if its first 4,096 entries hardly repeated, which holds for every light curve of 20,000 visits. It now also looks up 1,024 later values.

## Room for later formats
Only child tables get directory version 4, so that older nodes refuse them and still read every other new file.
- **Secondary indexes** are further files in the manifest, as the ID index is. Nothing here depends on them.
- **Arrays** add a type and repetition levels. Each page entry already names its encoding, and counts values apart from rows. The levels are one raw block of any length, and the
  encoder takes block boundaries as a list, so an array's elements can have a block as a parent's rows do.
- **Several files for a chunk.** Dictionaries and shared pages stay within one row group, and a page decodes without the child offsets or the parent's file. Positions were not stored as differences from the parent's,
  which would tie the files together, and which other tools could not read.
