# Lone sorts and windows against DuckDB

## Problem
On an idle machine, ten of the 41 queries of `shapes.sql` were over 30 ms slower than DuckDB ([performance.md](../docs/performance.md#query-shapes)). Six of them exchange
rows by range. **The changes below save at most 12% of the processor time, which is too little to close those gaps.**

The sampling stage of such a plan is a top-N by a hash, with N of 100 rows for each range. On a busy machine, its threads took two to four times as long as those of
the stage that exchanges every row: 1.8 against 0.5 s for `lag_all`. All threads add to one shared bound, which sorted up to 24,000 candidates under its lock.

## Changes
| change | evidence |
| --- | --- |
| The bound selects its N-th prefix instead of sorting. | The guess that this would end the waiting was wrong: at a load average of 90, the lock was still the largest wait in a JFR recording. |
| A thread omits its batch from the bound if the lock is held. | Any N rows give a valid bound. A queue of pending prefixes would be tighter, but has no memory limit while the holder is descheduled. |
| A window compares a string key with its predecessor instead of hashing it. | 8% of the samples of `percent_rank` |
| `DENSE_RANK` finds peer groups by column instead of with the row comparator. | at least 4% of `dense_rank` |
| `LIKE '%literal%'` compares a sliding window of up to 8 bytes. | The backtracking matcher was 32% of `id_like`. |

## Measurements
One worker with 32 cores and 8 GB, 2 million objects and 30 million cached detections, at a load average of 35 to 49. Three alternating runs in new JVMs, of 2ad01d90 without
and with these changes, which were measured only together. Each figure is the median of 1.8 s of repetitions. Only the bound affects the last four queries.

| query | the worker's processor ms, before | after | elapsed ms, before | after |
| --- | --- | --- | --- | --- |
| `percent_rank` | 2,910 / 2,940 / 2,780 | 2,555 / 2,580 / 2,400 | 333 / 244 / 229 | 183 / 285 / 159 |
| `dense_rank` | 2,170 / 2,210 / 2,200 | 2,055 / 2,105 / 2,005 | 299 / 200 / 149 | 199 / 235 / 133 |
| `id_like` | 3,310 / 3,130 / 3,030 | 2,925 / 2,560 / 2,860 | 273 / 222 / 143 | 183 / 174 / 148 |
| `ntile` | 1,450 / 1,500 / 1,470 | 1,530 / 1,500 / 1,480 | 403 / 143 / 133 | 145 / 128 / 126 |
| `lag_all` | 870 / 885 / 875 | 855 / 820 / 890 | 111 / 94 / 79 | 97 / 135 / 82 |
| `running_sum` | 1,275 / 1,270 / 1,310 | 1,205 / 1,200 / 1,310 | 210 / 118 / 96 | 122 / 129 / 110 |
| `sort_all` | 450 / 475 / 435 | 450 / 420 / 450 | 158 / 96 / 87 | 100 / 131 / 94 |

The elapsed times are within the noise, so no gain of the bound's changes has been shown. They were not timed on an idle machine.

## What remains
- The sample is a second scan, and a third of the samples of `lag_all`. Sampling only some chunks would misplace the boundaries of a key that follows the sky, such as `ra`.
- The search for each row's range is 10 to 14% of these queries.
- `DENSE_RANK` counts each range's peer groups with a hash aggregate, which takes about a quarter of its samples.
- `name_join` spends a quarter of its samples on deduplicating unique strings in the exchange, and as much on interning them again for the join.
- `sort_all` costs the coordinator 190 processor ms for 24 MB of rows. Parquet encoding is a third of that, and no method has over 6%.

## A false alarm of the verifier
On a deep catalog of 2,000 objects, `verify_answers.py` rejected `chi_squared_ranking`: 1.0581011057 against DuckDB's 1.0581010940. The template subtracts two sums of
4.4e9 that differ by 946, which amplifies DuckDB's summation error beyond the tolerance. Python's `math.fsum` gave Skyshard's value in every digit. The tolerance is unchanged.
