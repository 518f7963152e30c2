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

## Other functions in ranges
LAG, frames and running sums stayed on one thread, which cannot serve 40 billion rows. They now use the same ranges, with extra rows that are
dropped after the window: the nearest rows of the other ranges, or rows that carry the exact states of the preceding ones. A preceding sum as a
DOUBLE would have been rounded twice. The stage that collects edge rows and the stage that evaluates must order ties alike, so all columns break them.

Elapsed and processor milliseconds on an idle machine of 32 cores with 30 million detections; medians of three alternating runs:

| query | 1b0bcfa | a954469 | DuckDB 1.5.6 |
| --- | --- | --- | --- |
| `running_sum` | 595, 987 | 186, 1,495 | 97, 1,906 |
| `lag_all` | 297, 448 | 129, 846 | 53, 856 |
| `lag_band` | 180, 424 | 96, 820 | 48, 498 |
| `dense_rank` | 483, 642 | 198, 2,098 | 84, 1,323 |

The first version of `lag_band` was slower than one thread. Its first key is a string with four values, so every row tied with a range boundary and went to the row
comparator. The search now proceeds one key at a time, and the prefix of a string under 8 bytes includes its length, so that it is exact.

## Still slower than DuckDB
These plans take about twice DuckDB's time at this size: six stages run in sequence, and the rows pass through a file. Calls of different
kinds that both depend on the order of ties, such as ROW_NUMBER with LAG, stay on one thread. Two exchanges could pair their results differently for rows that are
equal in every column.
