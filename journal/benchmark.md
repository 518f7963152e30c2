# The benchmark and its peers

**Problem.** The headline figure must not reward cheap scans, tuning to known queries, or wrong answers, and the peers must
get a fair run.

- The count of each template depends only on the list's length. Drawing templates at random would make two seeds two
  different workloads, since templates differ by 30x in DuckDB's time.
- Top-N templates break ties by ID and every result starts with an exact key. Verification is then a sorted, row-by-row
  comparison inside DuckDB, which also handles extractions of millions of rows.
- The templates exist once, in ADQL, and `dialects.py` respells them. With REAL loaded as DOUBLE, DuckDB and ClickHouse
  agreed on all 62 templates, and DuckDB agreed with Skyshard on 160 scans and 369 interactive queries (15 million rows).
- Four planted errors were all reported: a mean changed by 1e-6, an ID off by one, two swapped rows, and a value made NULL.
- The first version skipped the warm-up on request, and the client's own compilation and TLS handshakes then showed as
  stalls of up to 1 s. Interactive traffic now always warms up.

## The peers' layouts
CPU seconds for one scan of each template, best of three, 15 million rows, 4 threads, on a loaded machine:

| Layout | object | detection | join | neighbor |
| --- | --- | --- | --- | --- |
| DuckDB, database file (chosen) | 0.77 | 13.9 | 7.8 | 1.8 |
| DuckDB, in memory | 0.95 | 15.3 | 8.1 | 2.1 |
| ClickHouse, 8 partitions by object ID | 1.00 | 12.4 | 11.8 | 1.3 |
| ClickHouse, one part | 1.01 | 11.8 | 12.4 | 1.2 |
| the same with `optimize_aggregation_in_order` | 0.99 | 13.6 | 11.9 | 1.2 |

The differences are small. Partitions were kept because merging one part needs disk for a second copy of the table.
Four queries at once beat one at a time in every class on both peers. At 505 million rows, 4 and 16 are within 4% of
each other, except in DuckDB's first detection passes (25 and 29 s, against 18 s once warm).

Neighbor joins use a two-dimensional grid whose cells are 8 radii wide, and only rows near a cell's edge are repeated. A
join on declination zones alone compares every pair within a zone, which would have flattered Skyshard.

DuckDB's floats are now stored uncompressed, as ClickHouse's are. That change was not measured by itself.

## Making the comparison fair
The first comparison ran each peer once, cold, on another machine. ClickHouse's joins failed at 8 GB for each query, and 12 of its
80 results differed or were missing.

- **Joins.** The memory limit had been divided by the concurrency, and one template names the large table on the build side. With the
  small table on that side and one limit for all queries, the class takes 17 s. The two changes were not separated.
- **Plans.** No setting wins everywhere, so each template gets the fastest of its variants in the warm-up. At 505 million rows, a flat
  dictionary won 4 of the 6 joins with `visit`; a hash join without runtime filters won 7 templates; a sharded merge join won one;
  ordered aggregation won none, although it had won four at 30 million rows.
- **Tried at 30 million rows, without a clear gain:** `mmap` and `pread` reads, and writing results with `INSERT INTO FUNCTION file`.
- **A known remainder.** Windows that reuse the table's order took 15-57% less CPU at 30 million rows, but 2 to 4 times the elapsed time.
  Variants are chosen by elapsed time alone, so ClickHouse's detection class could perhaps gain another tenth under concurrency.
- **Loading.** Inserting small parts and merging them filled a disk with 50 GB free. One block for each partition needs no merge, and
  loads in 160 s.
- **Caches.** Each timed list has its own constants, and ClickHouse's query condition cache is off.
- **Differences.** Every differing scan is now recomputed by DuckDB in double precision, and Skyshard was right in each. ClickHouse's
  differences are variances, covariances and correlations of Float32 (a correlation of 0.00100 for 0.00012). DuckDB's is a count that is
  off by one at a threshold in single precision. Trino's are its approximate percentiles and one count that is off by one. The original
  12 cannot be replayed, since their results were not kept.

## Measurements that misled
- Lists of 1 to 160 scans had different templates, so their throughputs could not be compared. One list now runs at each concurrency.
- A fixed grid has 8 times the chunks of the default map, so its pass (+17%) mixed skew with the cost of each chunk. The measurement
  now includes adaptive cells of about the grid's count.
- Chunks stay with the worker that took them over, so passes with and without a slow worker must not alternate.
- Extrapolating the costly query from 1 and 4 terms divided by noise and asked for 18,000 terms. The term count now doubles first.
- A timed load was charged for the dirty pages of its own input files, until the script called `sync`.

Trino 476 takes a symbolic link's size for its file's, so it gets hard links.
