# Loading and generating

## Problem
A child row's chunk is that of its parent, which is in another file, and the chunk map depends on all the data. The goal was
5 million detection rows per second on 32 cores, in bounded memory, with any node failing at any time.

Timings are from 4 workers of 4 cores on a shared 32-core machine, with one replica.

## Shuffle keys or rows
| design | whole rows through disk and network | reads of the input |
| --- | --- | --- |
| shuffle rows by ID, then by chunk | twice | once |
| shuffle keys by ID, send each parent's position back, shuffle rows by chunk | once | three key columns, then everything |

Only the second was built. It halves the temporary disk, and keeps whatever spatial order the input has, which hashing by ID
destroys. For 20 million rows from Parquet, in milliseconds (warm, one run each):

| input | read keys | resolve | route rows | write chunks | whole command | worker CPU |
| --- | --- | --- | --- | --- | --- | --- |
| in chunk order, 2 GB heaps | 121 | 54 | 624 | 1,178 | 2,900 | 33 s |
| in visit order, 400 MB heaps | 232 | 309 | 1,805 | 1,532 | 4,600 | 49 s |

The key phases take 6% to 12% of the time. Five runs of the first row took 2.9 to 3.6 s, or 5.6 to 7 million rows per second
on 16 cores; the first visit-order run on cold JVMs took 9.5 s, and so did both inputs while other work oversubscribed the
machine. The profile is flat (no method above 6%) and mostly array copies, so nothing was tuned. With 12 chunks of up to
several hundred MB and 400 MB heaps, the sorts spill and the load takes 5.5 s.

[load-shuffle.md](load-shuffle.md) describes how the number of blocks is bounded, and why running units now survive a failure.

## Unordered input
15 million detections in random order, from 16 Parquet files, on one 8-core worker of a loaded machine. A warm load took 25 processor
seconds, or 600,000 rows per second and core. A quiet machine with 32 cores nevertheless loaded 101 million rows at only 3.0 to 3.3
million per second, with idle processors. Its disk writes 550 MB/s, and 13 s of the 30 followed the last phase: the fsync of 5.6 GB. Deleting the
shuffle files was suspected too, but takes 0.1 to 0.2 s per GB.

| finding | change | gain |
| --- | --- | --- |
| Gathering each block from a 64 MB segment took 10% of the time, in cache misses. | Gather half a segment at a time. | 4.8% in the profile; the total changed by less than its noise. A whole segment at a time gave 3.7%, but overlap copies make its size unbounded. |
| The disk was idle until staging, and the kernel then wrote the older shuffle files beside the release. | Each chunk of 4 MB or more is fsynced when it is written. | None on a fast disk. |
| Four units exhausted a 444 MB heap, and the load succeeded only on its retry. Each buffers a row group of 48 MB outside its budget. | One thread for each 192 MB of heap. | No retry in one run. That heap holds a third of the input. |
| Load threads competed with lookups and the compiler. | They run at the priority of scans. | Not measured alone. |

The sort of a chunk has the same cache misses (8%), and hash tables of parent IDs take 12%; neither was changed. For 2 million rows in one
file, CSV took 15 processor seconds (24 MB per second and core, a third of it type inference) and FITS 6.7.

## Retry is resume
The first plan revoked a lost worker's units inside a phase, as queries do, with a checkpoint for coordinator failures beside
it. Instead every unit is deterministic, a worker keeps each finished unit's output and result in one file, and any failure
restarts the whole load, which first asks the workers what they have. There is one recovery path, and no coordinator state
beyond the few settings that depend on the cluster. A failure costs the running units, plus one round trip for each finished
unit. Placement is computed for the original workers and then patched, so that it does not move what was written.

At first a retry checksummed every finished file on every replica, which rereads the release for each failure. It now checks
sizes, until staging or a read reports damage. Shuffle files are not fsynced: each block and each index entry has a checksum.

On real processes, a worker was killed, paused, or killed and wiped, and the coordinator was killed, each at eight points from
inspection to just after staging. All 32 loads gave the reference's answers to five checksum queries.

## Generating in place
Shuffling 500 million generated rows would need as much temporary disk as the release. Instead an object's ordinal is its rank
in HEALPix order, and each cell divides its count among its children, so a chunk and its overlap can be listed directly. The
ID index was the obstacle, as it is sorted by a hash of the ID. That hash is invertible, so the generator spaces keys evenly,
searches about 16 keys for one whose ID is in range, and links ranks to ordinals by a Feistel permutation.

Rows cost 155 ns each to generate, and about 500 ns with encoding and writing: 51 million in 2.7 to 3.9 s. The normal variates
come from a quantile table, and everything else from StrictMath, so that no value depends on the processor.

## Readers
Parquet input goes through Hardwood, which needs no Hadoop classes; no other Parquet library was timed. What went wrong:

| finding | change |
| --- | --- |
| An 800-column file stalled four 400 MB workers in turn, as each retry moved to the next. A reader holds a dictionary and pages for every column. | Wide splits are read in column groups through spill files (7.1 s for 1 GB), and a load stops after three workers fail without progress. |
| Hardwood decodes 8 pages of each column ahead. | Set to 2, and a semaphore limits concurrent wide reads. Not measured alone. |
| One DuckDB row group of 20 million rows exhausted a 400 MB heap, and was reported as invalid input. | It is now reported as lack of memory. Its pages are too large to stream. |
| Hardwood cannot project a column with a dot in its name, even by index. | Such files are read with all columns. |
| STIL turns a malformed ECSV or VOTable cell into NULL, and reads ECSV as ASCII. | ECSV rows use the CSV parser; a SAX filter restores malformed VOTable cells so that they fail. |
| Astropy writes a binary VOTable boolean as 0x08, and STIL tests 0x80, so true would load as false. | The whole byte is read. |
| STIL scales 8-bit, 16-bit and REAL FITS columns in single precision (2459001.734 became 2459001.75), streams `?` for variable-length arrays, and ignores TNULL in arrays. Its random-access reader would fix only the second, and by its source returns half of a complex array. | STIL parses the header; the cells of binary tables are decoded here. A table is now also split by rows. |
| FastCSV accepts an unclosed quote, and puts the rest of the file in one field. | A marker line is appended, and must arrive as its own row. |
| FastCSV joins two rows after a bare carriage return inside quotes, in a file with LF line ends. | Not fixed; the field count check rejects the file. |
| A 558 MB CSV file used one core in all three passes: 2.9, 1.9 and 4.7 s. | The first pass records splits, and the other two took 0.4 and 1.1 s. That run was on a busier machine, where the first took 5.3 s. |

At first a numeric column with one malformed value became VARCHAR, because catalogs do have identifier columns such as 123,
124A. That was wrong: the load succeeded, and the column then sorted as text. Turning the value into NULL would lose data, and
failing on every mixture would refuse those identifiers. A majority now decides: half for fractions and dates, and 90% for
integers. The error is deferred until the manifest's types are known, so declaring VARCHAR overrides it. A quoted value counts as
deliberate text, so a file that quotes every field still needs declared types to catch a malformed number.

Astropy's Parquet files mark masked rows in a separate `x.mask` column and leave arbitrary values in `x`. Those values loaded
as data until one table was written by astropy in every format and the loaded rows were compared.

An uploaded VOTable was parsed twice, first only to count its rows. One pass cut a million-row TABLEDATA upload (110 MB) from
5.2-6.2 s to 2.4-3.0 s (load average 95; not alternated). The rest is XML and decimal parsing. Before that change, the same rows
took 1.0-1.2 s as BINARY2, 0.3 s as FITS, 0.5 s as Parquet and 1.6 s as CSV.

## A real catalog
The 125,982 Hipparcos and Tycho stars of KStars were loaded into 261 chunks as CSV, TSV with negative ra, ECSV, gzipped FITS,
BINARY2 VOTable, and Parquet in the HATS directory layout. In each, 26 cones (poles and ra = 0 included) and self-joins at 10,
60 and 300 arcsec (2,258, 3,750 and 15,500 ordered pairs) gave exactly astropy's rows.
