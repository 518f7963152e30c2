# What the correctness fixes cost

`202bcee` and `379cc0fe` ran the survey day in three alternating pairs on an otherwise idle machine with 32 cores: `measure_goals.py --objects 1000000 --repetitions 1 survey-day verify`,
with 50 million cached detections, 240 scans, 80 at once, and 500 interactive queries per second. Each version generated its own release.

| | 202bcee | 379cc0fe | ratio of medians |
| --- | --- | --- | --- |
| scans per hour | 332,880, 345,794, 375,776 | 331,259, 309,729, 341,094 | 0.96 |
| p99 of the worst interactive class, ms | 136, 80, 108 | 102, 85, 102 | 0.95 |
| processor seconds of the nodes | 60, 60, 57 | 62, 66, 60 | 1.03 |
| GB that scans read | 7.5, 7.7, 8.1 | 9.4, 8.1, 9.0 | 1.17 |

DuckDB confirmed all 240 scans and 1,000 interactive answers of every run. The later commit was slower in each pair, but the ranges overlap and a list takes under 3 s,
so the size of the cost is not established. The additional bytes were not traced. Wide rows, disks and several machines were not measured again.
Each `bug-*` file states the cost of its own fix.

## 0.5.0 against 0.4.0

The same command and size ran `2c5af1cb` and `14454597` in three alternating pairs, on an idle machine with 32 cores. The later fixes of windows, Parquet pages and downloads are not included.

| | 2c5af1cb | 14454597 | ratio of medians |
| --- | --- | --- | --- |
| scans per hour | 305,231, 286,248, 304,871 | 315,993, 306,856, 318,382 | 1.04 |
| p99 of the worst interactive class, ms | 47, 43, 43 | 56, 58, 92 | 1.35 |
| processor seconds of the nodes | 67, 71, 64 | 64, 67, 65 | 0.97 |
| GB that scans read | 6.5, 6.8, 6.4 | 6.4, 6.6, 6.8 | 1.02 |

DuckDB confirmed all 240 scans and 1,000 interactive answers of every run. Scans cost no more. The interactive p99 was higher in each pair, and stayed under the goal of 100 ms;
a run has only about 1,400 such queries, and the cause was not traced.

### With the later fixes

Three more alternating pairs ran `2c5af1cb` and `baaccb37`. The commits after it change downloads, derived loads and the deletion of moved replicas.

| | 2c5af1cb | baaccb37 | ratio of medians |
| --- | --- | --- | --- |
| scans per hour | 308,399, 313,641, 326,325 | 276,870, 299,271, 304,585 | 0.95 |
| p99 of the worst interactive class, ms | 84, 38, 74 | 51, 63, 50 | 0.69 |
| processor seconds of the nodes | 63, 65, 62 | 74, 68, 62 | 1.08 |
| GB that scans read | 6.8, 6.9, 6.8 | 6.5, 6.7, 6.8 | 0.99 |

DuckDB confirmed every answer. Scans were about 5% slower, and the ranges do not overlap; the cause was not traced. The other ranges overlap.
