# Windows that are not local to a chunk

[large-aggregation.md](large-aggregation.md) has the method and its limits.

## Problem
Every such window shuffled and sorted all its rows, and without PARTITION BY one thread did so.

## Options
Each cell is elapsed seconds, then processor seconds.

| plan | query | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| GROUP BY and a second pass, for whole partitions | `over_visit` | 1.33, 6.8 | 0.17, 1.1 | 0.68, 4.0 |
| | `over_all` | 0.77, 1.5 | 0.06, 0.3 | 0.75, 1.7 |
| A threshold for each partition, kept across slices | `rank_limit` | 2.19, 8.8 | 0.22, 1.6 | 1.00, 6.0 |
| Ranks in one range for each core | `ntile` | 1.35, 1.9 | 1.27, 6.5 | 0.42, 2.3 |
| Ranks in ranges of 100,000 rows | `ntile` | 1.35, 1.9 | 0.77, 3.5 | 0.42, 2.3 |
| | `percent_rank` | 0.51, 2.0 | 0.59, 2.7 | 0.54, 3.0 |
| All cores sort, and one evaluates (13f9f6c; removed) | `lag_all` | 0.56, 1.0 | 0.98, 2.5 | 0.24, 1.3 |
| | `running_sum` | 1.07, 1.8 | 2.10, 4.7 | 0.57, 3.0 |

Ranges cost a sampling pass, an exchange and a counting stage: twice the processor time, and three times before compilation ends. They stay
because no step is serial, whereas one thread cannot rank 40 billion objects. The parallel sort pays the same price and keeps a serial step.
It was no faster in three comparisons, all on a saturated machine, and was removed.

The second pass of the first plan reads the disk again, so it is used only if at least 1% of the scanned rows are expected in the window.

## Still slower than DuckDB
NTILE, LAG and running sums without PARTITION BY take about twice as long. LAG would need the edge rows of neighboring ranges, and a
running sum the exact state of all preceding ones.
