# Joins with replicated tables, and dependent keys

Figures are processor seconds; [large-aggregation.md](large-aggregation.md) has the method and its limits.

## Problem
Joins with `visit` were only 1 to 2 times as fast as DuckDB. Each detection fetched, computed and hashed keys that only its visit
determines. A subquery that was more than a filter became a hash join, which copies rows and shares nothing. Keys that an object's ID
determines became MIN calls, which allocated a string for every row.

## Grouping
| query | before | keys numbered in the replicated table | aggregated by visit, then joined (by hand) | DuckDB |
| --- | --- | --- | --- | --- |
| `visit_bins` | 0.51 | 0.51 | 0.41 | 1.61 |
| `visit_keys` | 2.30 | 0.68 | 0.46 | 3.73 |
| `visit_nights` | 2.89 | 1.18 | 0.38 | 5.06 |
| `visit_distinct` | 0.88 | 0.75 | 0.28 | 2.02 |

These are warm runs, and "before" is the least of several. In the first executions after a start, numbering cost 0.7, 2.5, 1.9 and 1.2.

Numbering was chosen although the hand-written queries are faster. They round each visit's sum, and an exact version would have to carry
states through the join. With 2 million visits they would also keep 2 million states on each thread for a histogram of a hundred bins.
Numbering never has more groups than the result, and needs no unique key, which the statistics cannot prove. It gains nothing for two cheap
keys. Aggregating first remains the way to a further 2 to 3 times where visits are few and their own columns are summed or counted.

## Numbering beside dictionary codes
Numbering sorts the visits twice, and its window spilled above 131,072 rows. The guess was that [`CodeCells`](groups-by-code.md) had made it
unnecessary. That holds only for long light curves.

Figures are ns of processor time for each detection, as scan + all other work. They are medians of three or five rounds on one thread of a busy
machine, with JVMs that alternate chunk by chunk and equal result digests. Equal plans differed by up to 20%. The generated catalogs have
20 million detections, or 10 million with 20,000 visits. Each cell is with forced numbering / without numbering:

| catalog, visits | `seeing_dependence` | `cloudy_visits` | `visit_nights` |
| --- | --- | --- | --- |
| narrow, 20,000 | 3.4 + 0.7 / 4.8 + 0.2 | 5.9 + 1.6 / 37.4 + 1.5 | 11.5 + 3.0 / 47.9 + 2.1 |
| narrow, 160,000 | 5.4 + 2.5 / 9.8 + 0.1 | 17.5 + 7.7 / 143.5 + 4.7 | |
| deep, 160,000 | 2.4 + 1.9 / 2.6 + 0.1 | 4.8 + 6.2 / 7.1 + 3.1 | 7.8 + 8.4 / 11.3 + 2.4 |
| deep, 2 million | 5.8 + 22.9 / 7.4 + 0.2 | | 26.0 + 90.9 / 55.4 + 23.8 |

Deleting the rewrite made nine narrow scans 2.4 times slower. Limiting it to 131,072 visits made four narrow scans with 160,000 visits
3.4 times slower. Neither was committed. Two changes were kept:

| change | scans | time against before |
| --- | --- | --- |
| `DenseRankOperator` ranks the sorted stream without buffering the partition | four, narrow, 160,000 visits | 0.93, and no spill |
| | nine, narrow, 20,000 visits | 1.02 |
| Long light curves need 1,000 joined rows for each visit and worker, instead of 60 | nine, deep, 160,000 visits | 0.79, and no spill |

By the third row of the first table, numbering breaks even at about 200 rows for each visit if there are many groups, and at about 1,250 for
a histogram. Those are extrapolations from 125 rows. A light curve counts as long from 500 rows; only 50 and 1,250 were measured.
The sort still spills above its query's memory limit.

With a build that logged each spill file, the 80 `main` scans created none on the deep catalog with 160,000 visits, all at once on two workers of 2 GB.

## Other changes
| change | query | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| A broadcast input becomes a lookup | `in_top` | 0.96 | 0.36 | 0.98 |
| | `in_correlated` | 1.12 | 0.39 | 2.41 |
| | `join_band` | 0.84 | 0.32 | 2.05 |
| The same, and no NULL test of IN under CASE | `in_case` | 3.19 | 0.96 | 2.10 |
| Dependent keys are read from one row | `object_band` | 3.62 | 1.00 | 4.10 |
| String extrema compare 7-byte prefixes | `min_string` | 3.51 | 0.73 | 0.79 |

`visit_ratio` is unchanged at 0.6 against DuckDB's 1.2: it needs two lookups and an exact sum for each row.

## Wrong guesses
- Numbering at first skipped queries with `flags = 0`, which was estimated as one value among all distinct ones and so as too few rows. Zero
  is now assumed to be half of such a column.
- Lookup arrays held NULL for absent keys. Handling those NULLs, in rows that the join discards, was 29% of the samples of `visit_bins`.
