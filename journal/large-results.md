# Results of a terabyte

## Problem
A result left through one stream of one coordinator. A byte range encoded everything before it, and a holder checksummed a whole
stored part, which can have gigabytes, before it sent a byte. A Parquet download kept its footer as objects.

Unless stated otherwise, figures are from a shared 32-core machine at load 30 to 60: three workers, two coordinators, and
`SELECT * FROM detection` on 5 million wide rows, which is 1.15 GB of Parquet.

## Where lengths come from
A range needs the file's total length and, in Parquet, the metadata of every row group.

| option | cost | outcome |
| --- | --- | --- |
| Workers store Parquet | The first replica is now a hard link to the partial, so this adds a fourth write. Other formats still need lengths. | not built |
| Workers encode each part only to measure it | About a processor second for each GB beside the scans, for one format. The row group size would be fixed before the result's size is known. | not built |
| PLAIN pages, whose lengths follow from counts | A second Parquet writer, and larger downloads. | not built |
| Record a layout while encoding | A range of a file that was never encoded waits for one pass. | chosen |

Stored parts stay frames, and get an index of 8 MiB blocks with row counts and checksums, from the pass that already verified
them. A layout has the header, the trailer, and seek points with a row, an offset, a checksum and the up to two bytes that Base64 has
not emitted. A range withholds its last byte until its rows have matched those checksums. A test pins the encoders' bytes to the
version in the ETag.

| three alternating runs | 1eedaa4 | with a layout |
| --- | --- | --- |
| first byte of the range from 1.1 GB on, length cached | 1.95, 2.08, 1.33 s | 0.10, 0.06, 0.05 s |
| whole file | 2.32, 2.52, 1.85 s | 2.05, 1.99, 1.71 s |

An interrupted download has not produced a layout, so a download that has waited 10 s for its client starts a measurement in the
background. One throttled download was cut after 35 s and resumed on the other coordinator in 0.6 s. Two others, cut after 17 and
25 s, were resumed before the measurement had ended. The other coordinator then measured again, and the first byte took 7.8 and 11.3 s.
All three files had the right checksum. For a terabyte the pass would take about half an hour, which is why parts are recommended.

**A fault found by reading.** After a read failure, a VOTable download got an error marker before its connection broke. `curl -C -`
would have kept that marker inside the resumed file. Only synchronous results get it now.

## Parts
A part is one of N equal ranges of rows, and N is in its name. Parts therefore need no state, do not depend on the stored files, and
exist in every format. pyarrow read the 16 URLs through fsspec in 6.1 s, and DuckDB read that dataset, both with the right count
and sum. DuckDB's httpfs extension was not tested, and its own fsspec adapter fails because fsspec has no modification times for HTTP.
`job result` into a directory took 4.2 s in one run, with the JVM's start and a sync of each file. No gain over one stream has been
shown on loopback, and a real link has not been measured.

## The Parquet footer
Row groups are serialized as they end, and grow up to 256 MiB to aim at 500,000 column chunks. A large one is encoded in ranges of columns,
so its rows are in memory only twice. The first 24 GB of a synthetic 1 TB result of 1,000 REAL columns, one run each:

| | live heap at 4 GB | at 24 GB | extrapolated to 1 TB | time |
| --- | --- | --- | --- | --- |
| before | 474 MB | 829 MB | 18 GB | 27.9 s |
| after both changes | 365 MB | 371 MB | 0.66 GB | 33.0 s |

The footer is then still 300 MB. A smaller one needs row groups of gigabytes, transposed through the coordinator's disk.

## Excess writes
With 1eedaa4, 12 workers wrote 15 GB during 240 scans whose results had 2.2 GB in Parquet. The first guesses were tiny batches and
repeated copies. Both were wrong: 80 scans, run one at a time, wrote 48.6 MB for 47.4 MB of replicas and 13.9 MB of Parquet.
Throttled and run together, they wrote 117 to 147 MB, and sampling the directories found 1,096 checkpoint files with 52 MB.
1eedaa4 allowed each job 256 KiB of checkpoints a second, which for 80 jobs, 3 replicas and 130 s is 8.2 GB: the size of the excess.
Incremental checkpoints had already removed most of it. On the same 12 machines, the one sampled worker wrote 0.6 GB with 03572e0,
instead of 1.3 GB.

A checkpoint still repeats up to 64 KiB of its predecessors. Merging small files geometrically (8b40695) changed nothing: 157, 157 and 152 MB
against 159, 149 and 155 MB, in alternating runs on restarted workers. It was removed. The remainder probably follows the number of
files, which is limited to ten checkpoints a second for each coordinator, whatever the cluster's size.

Three changes concern long jobs and lookups:
- A part whose holder had restarted was written again in all replicas, so a rolling restart repeated a whole result. It is now checked by size and
  repaired. After a worker was killed during an extraction, all 5 stored parts were kept.
- A new owner deletes its predecessors' parts, which used to stay until the job expired. It still writes its own again.
- The last 16 MiB of a part pass through the I/O scheduler, where a sync wrote them in one burst. The effect on lookups was not measured.

## Scrub and reserve
The sweep checksummed all replicas of a job every 30 minutes, after any holder's restart, and after a coordinator's start: 3 TB for one
large result. It now compares sizes, and reads only files that lack a replica. Another thread checksums at 1 MiB/s for each worker, which is under
1% of a 125 MiB/s disk and 27 TB a day on 300 workers. Damage that keeps a file's size can thus stay unnoticed for longer, but every read verifies.
The fault test showed that this is too slow once a disk has begun to damage files ([fault-testing.md](fault-testing.md#the-third-audit)).

A reserve of 5% of a disk's capacity would refuse all work on a laptop that is 96% full. A share of the free space would shrink with each
restart of a full worker. The reserve is a share of the node's own files plus the free space, which has neither fault.

## Measuring Parquet on the workers
A first range waited for one coordinator to read and encode the whole result. The file is now cut into sections of a fixed row count, which no row group spans, so a worker
can encode a section by itself and return only sizes, checksums and metadata. That costs at most one short row group in nine, and nothing while the job runs. Any failure
leaves the pass to the coordinator. The other formats' encoders are in the HTTP module, which workers do not have.

On 12 workers with a slow network ([scaling.md](../docs/scaling.md#downloads)), the first range of 1.6 GB took 23.9 s before, 8.3 s with sections (095811b5), and 7.3 s once
workers preferred their own replica (single runs). A quarter of the size takes 1.1 s. I did not find the cause of that step; a section that spans two stored parts does read from another worker.
With three local workers on a loaded machine there is no gain: the first range of 254 MB took 1.45 s, and the whole download 0.65 s.

## Downloads between machines
- The launcher limited short commands to the quick compiler, which has no AES intrinsics. AES-GCM ran at 22 to 34 MB/s, against 3,700 MB/s. Loopback tests have no TLS and never showed it.
  The optimizing compiler costs a small query 0.4 processor seconds and no elapsed time.
- A coordinator opened blocks ahead, but received one at a time. Receiving five at once (4d26bb99) took a pass over 260 MB from 4.7, 4.0, 4.7 and 3.5 s to 3.2, 3.1, 2.7 and 2.2 s, alternating between two
  coordinators. Downloads did not gain: the new one sent 24 to 42 MB/s, where plain HTTP from its machine gave 28 to 45, and the old one 41 to 48 from another machine.
- The benchmark first opened four connections for each extraction. On 300 workers, dozens of streams shared one client's link at 2 MB/s each, and its lookups waited for seconds. With curl, 40 connections
  gave 150 MB/s and that client a p99 of 1,990 ms, and 6 gave 109 MB/s and 297 ms (one run, whose phases were aligned only roughly). A client now opens six in all.
