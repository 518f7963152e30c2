# An independent check of the guarantees for 0.4.0

A model that wrote none of the code recorded every request and reply while nodes failed, and checked the record with a checker outside this repository.

## Method
Three metadata members, two coordinators and four workers ran as unchanged processes on one busy machine, with their data on tmpfs and HTTPS for clients.
The clients sent about 15 lookups a second, 35 scan templates as queries and jobs, bursts of short jobs, downloads and statements on personal tables.
Meanwhile an operator appended, published and dropped releases of 12,000 objects and 520,000 detections or slightly more. Each run lasted 2 to 6 minutes.
The faults were kills, stops, pauses, partitions, cut links, empty and old disks, drains, overlapping faults and the loss of three workers.

| promise | check |
| --- | --- |
| Answers are exact and whole. | Rows equal DuckDB's, also for indexes, geometry columns, arrays and grouping sets. Periods equal astropy's. Each error needs a fault that permits it. |
| Jobs and personal tables are durable. | None is lost, unlisted or changed, and no final phase changes. |
| A query sees one release. | Each answer matches the release that it names, as one load of its rows would. None is older than a finished publish. |
| Lookups take at most 2 s at p99. | In each 10 s, except on a failed coordinator or without three workers. |
| An idempotency key has one effect. | Concurrent repeats give one job. A repeated `DROP` leaves a later table of that name. |
| Links and ranges have the file's bytes. | They equal the coordinator's file. No altered or expired link is served. The command survives a reader that stalls for 128 s. |

After each run the record was falsified in up to 14 ways, each of which the checker had to report.

## Results
| faults and cluster | commit | seed | faults | answers | jobs | links | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all roles | 2ad01d90 | 8101 | 11 | 6,936 | 2,211 | 302 | 0 |
| metadata members, 120 submitters | 2ad01d90 | 8102 | 10 | 6,187 | 5,842 | 212 | 0 |
| all roles | c3331aae | 8201 | 14 | 6,540 | 2,167 | 394 | 0 |
| metadata members, 120 submitters | c3331aae | 8202 | 9 | 5,673 | 5,819 | 199 | 0 |
| workers of 512 MB | c3331aae | 8103 | 11 | 5,030 | 1,682 | 372 | 0 |
| 36 workers of 512 MB, all roles | c3331aae | 8104 | 4 | 2,207 | 837 | 165 | 0 |

Members logged `First digest mismatch` six times. The five whose context was read all fell in a catch-up, before the member joined the quorum, as in the
[known false positive](bugs/digest-mismatch-in-catch-up.md). The trees were not compared. No node logged an `OutOfMemoryError`.

A separate script reproduced the [limit of resumed downloads](bugs/parquet-bytes-changed-under-one-etag.md) during an upgrade from 0.3.0, in two of two runs (WRONG39).
Both cases returned 206 and a file that pyarrow cannot read; with `If-Range` both returned 200. It stays open. A download that resumes after the upgrade could be refused with
a new flag in the job's record. One that resumes on 0.3.0 is right only if 0.4.0 sends the old encoding until the upgrade ends.

## Not checked
The peak day's rates, TLS between nodes, power loss, damaged or full disks, and the loss of a quorum.
