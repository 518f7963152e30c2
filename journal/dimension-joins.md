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
