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
| ClickHouse, 8 partitions by object ID (chosen) | 1.00 | 12.4 | 11.8 | 1.3 |
| ClickHouse, one part | 1.01 | 11.8 | 12.4 | 1.2 |
| the same with `optimize_aggregation_in_order` | 0.99 | 13.6 | 11.9 | 1.2 |

The differences are small. Partitions were kept because merging one part needs disk for a second copy of the table.
Four queries at once beat one at a time in every class on both peers, so the comparison tries 1, 4 and 16.

Neighbor joins use a two-dimensional grid whose cells are 8 radii wide, and only rows near a cell's edge are repeated. A
join on declination zones alone compares every pair within a zone, which would have flattered Skyshard.

At 505 million rows, ClickHouse's joins failed at 8 queries with 8 GB each. At 4 queries with 20 GB each, loading and two
repetitions of the joins did not finish in a run of 335 s, so that class has no figure. In single precision, 12 of ClickHouse's 80
results differed from Skyshard's or were missing after the failure; they were not examined one by one.

Trino 476 takes a symbolic link's size for its file's, so it gets hard links.
