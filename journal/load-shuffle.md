# The loader's shuffle

## Problem
Every split of 32 MB was a unit with its own shuffle file, and every chunk searched all of these files. Both counts grow with the
data, so 600 TB meant some 10^13 file opens. The coordinator held every split, a phase's context expired after ten minutes even while
its units ran, any failure cancelled all running units, and a bad row deleted all work.

## Push or pull
Only the last design was built; the figures are computed for 600 TB on 300 workers of 32 cores.

| design | blocks of rows | a lost worker costs |
| --- | --- | --- |
| Push rows to buckets on their destination. | none to fetch | All input is read again, because its buckets held rows of every file. Replicating them doubles the temporary space. |
| Pull, after each worker has merged all its output. | 300 x 200,000 of 10 MB | Its share, but the merge adds a pass, and a corrected file invalidates the whole merged file. |
| Pull from a bounded number of large units (chosen). | 28,800 x 200,000 of 100 kB | Its share. |

A unit is a run of splits, three for each core. It cannot write each 64 MB buffer by chunk, as a block would have one or two rows. So
it spills by bucket and then groups each bucket, with a fan-out of the square root at both levels; a buffer with few chunks skips that.
Blocks still shrink as cores are added: with 1,200 cores and chunks of 30 MB they are 8 kB. The ID index had the same product, 200,000
chunks by 80,000 shards, and now passes through at most four units for each worker.

Growth with chunks of 1 MB, so that files and chunks both grow: one worker with 4 cores and 3 GB on a shared machine at a load average of
25, detections in random order, three alternating runs after one warm-up load. Reads are the worker's system calls.

| detections | reads, 1eedaa4 | reads, 9a85eb4 | processor s, 1eedaa4 | processor s, 9a85eb4 |
| --- | --- | --- | --- | --- |
| 1.25 million | 130,000 | 6,700 | 15 to 17 | 14 to 16 |
| 5 million | 1,089,000 | 49,700 | 21 to 24 | 21 to 26 |
| 20 million | 16,739,000 | 168,200 | 95 to 108 | 63 to 69 |

The smallest input has too few files for all 12 units, so its step is steeper than 4. The two smaller sizes are mostly compilation.
With 32 cores, ad123303 took 11, 24 and 82 processor seconds and 11,000, 50,000 and 490,000 reads (one warm run each). The reads grow faster there, presumably
because the units are still growing toward their limit of 96.

## Temporary space
The goal was 1.2 times one replica. Unpacked rows, keys and sort spills took 2.07 times for 101 million detections in visit order.

| part | before | now |
| --- | --- | --- |
| rows | plain arrays | Each column of a block is bit-packed from its least value. |
| a child's request | ID, index and count: 20 bytes | ID and a cell of order 9, packed |
| the reply | ID and index: 16 bytes | only the chunk's number, packed |

The reply needs no ID, because the second pass over a unit meets the rows in the order of its requests. It can be a chunk's number only
after the chunk map exists, hence two ID phases. Together these give 1.21 times; the parts were not measured separately. A wrong
reply would silently make a child an orphan, so the load compares the number of attached children with what the ID check counted.
Deleting the keys early was rejected, since a lost worker would then need every file's keys again.

## Reuse
A unit is named by a hash of its request and context, and is kept outside the release's directory. Three things keep those hashes
stable when a file is corrected: unit boundaries follow cumulative sizes, which a few rows rarely move; the default chunk size is
rounded; and the partitioning units depend on a digest of the parents' positions, not on the other files. Moving or removing a parent
changes that digest, but bad positions and duplicate IDs are found before any row is partitioned.

With units of many minutes, restarting the attempt had to stop cancelling them. A worker now finishes a unit whose caller is gone, and
the next attempt joins it. On real processes, a worker was killed while partitioning, writing and staging, one was paused, and the coordinator
was killed; all five loads matched DuckDB's checksums.

A load of 1eedaa4 that was killed while writing chunks at first did not resume: its fingerprint is made of `toString` texts, and a record had
gained a component. A test now pins that text.

## The coordinator
`LoadSimulationTest` with `-Dskyshard.terabytes=600` runs the coordinator's side for a million files, without staging, in 138 s and a heap of
3 GB. It plans 192,534 chunks of 3.1 GB. 2.2 GB are live at the end; by calculation, 1.6 GB of them are each chunk's range of every column,
from which the manifest keeps four columns.

## Speed
One worker with 32 cores and 18 GB on an otherwise idle machine, 101 million detections in visit order, its data directory in memory.
Three alternating runs; a run loads twice, starting with new JVMs.

| | first load | second load | processor s of the second | partitioning | writing chunks |
| --- | --- | --- | --- | --- | --- |
| 1eedaa4 | 21.5 to 24.4 s | 16.8 to 18.2 s | 371 to 387 | 5.3 to 5.9 s | 6.7 to 7.0 s |
| large units, packed blocks, counting sort | 17.3 to 19.7 s | 11.4 to 12.7 s | 239 to 247 | 3.6 to 4.1 s | 3.9 s |

Ordering children by a counting sort, one column at a time, took 20 million rows on 4 cores from 40-42 to 32-35 processor seconds (two
runs each, not alternated, and the chunk writer changed between them).

Two further changes, on the same machine with files of 256 MB:

| change | second load | outcome |
| --- | --- | --- |
| Report success before deleting the temporary files. | 12.1 to 12.5 s before, 10.7 and 10.9 s after (separate series; a third run on a contended host took 15.1 s). The phases are unchanged. | Kept. |
| Size the partition buffer at 48 kB for each partition, to fit the cache (433b9d0). | 10.4 s twice (14.0 s on the contended host), but 605,000 reads instead of 260,000. On the machine's disk, 11.6 s in one run. | Removed: reads are what a saturated disk lacks. |

The goal of 10 million rows per second is missed by 6% to 8%. A row takes 2.5 microseconds on 32 hardware threads and 1.6 on 8, and the
profile is flat: gathers 14%, packing and unpacking 15%, the chunk writer 23%. A first load spends another 90 processor seconds.
