# Partial results in memory, and combined states of grouping sets

## Problem
Every query of `shapes.sql` that was over 30 ms slower than DuckDB had an exchange. File reads and writes were only about a tenth of the worker's
samples in `visit_detector` and `in_other`, but one thread at a time writes a partial's file, and the other scan threads wait once its buffer is full.
`cube_det` had another cause: on 32 cores the planner copied rows to its 7 grouping sets, and a third of the samples probed the hash table.

## Options
| design | outcome |
| --- | --- |
| A synchronous query's frames stay on the heap, in a pool of their own, and are sealed without a copy. | Chosen. A writer whose reservation fails writes all its frames to a file, as before. |
| The same for jobs, with a delayed write. | Not built. A job's sealed partials must outlast the process. |
| Evict sealed partials under pressure. | Not built. The pool has no minimum, the lowest priority and an eighth of the heap at most. A long query can hold two thirds of it until it ends. |
| Omit bit-packing for resident frames. | Not built. It is about 13% of `visit_detector`, but on several workers most frames cross the network. |
| Copy states to the grouping sets, and merge equal keys on the scan thread. | Chosen. The planner charges a copied state 2 rows instead of 12; that factor was not tuned. The plan format is unchanged. |

A resident partial still counts toward `query.disk_quota`, so that a query's outcome does not depend on the free memory.

## Measurements
One worker with 32 cores and 9 GB, 2 million objects and 30 million cached detections, CSV through synchronous TAP. Three alternating runs in new JVMs,
each the least time of 2 s of repetitions after as many for warm-up. Other work kept the 32-core machine at a load average above 20, and higher in the third pair.
Both changes were measured together. Only `cube_det` has grouping sets; with resident partials alone, one run of it took 9,380 processor ms. Its sorted answers were identical in all runs.

| query | elapsed ms before | after | median processor ms of the worker, before | after |
| --- | --- | --- | --- | --- |
| `visit_detector` | 832 / 465 / 912 | 241 / 312 / 271 | 4,150 | 3,530 |
| `cube_det` | 839 / 626 / 1,554 | 368 / 417 / 422 | 9,430 | 4,600 |
| `ntile` | 129 / 144 / 450 | 117 / 133 / 151 | 1,200 | 990 |
| `lag_all` | 110 / 93 / 267 | 67 / 79 / 86 | 730 | 580 |
| `sort_all` | 195 / 202 / 473 | 170 / 184 / 198 | 480 | 330 |
| `name_join` | 106 / 114 / 265 | 62 / 77 / 70 | 980 | 820 |
| `in_other` | 173 / 174 / 313 | 87 / 120 / 150 | 1,600 | 1,300 |

Near the new threshold, a ROLLUP with 400,000 uniform groups took 10,320 processor ms before and 9,590 after, in one run each.

Afterwards, against DuckDB with 32 threads, in-memory tables and CSV output, at a load average of 30; median elapsed ms of three alternating runs:

| | `visit_detector` | `cube_det` | `ntile` | `lag_all` | `sort_all` | `name_join` | `in_other` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Skyshard | 280 | 398 | 111 | 71 | 149 | 55 | 115 |
| DuckDB | 386 | 367 | 91 | 57 | 91 | 25 | 109 |

## What remains
The window queries scan their input twice and run six stages in sequence; no method has over a tenth of their samples. `sort_all` spends about half of its processor time
on the coordinator, much of it to write CSV. In `name_join`, 13% goes to deduplicating unique strings in each partition's buffer.
The effect of resident frames on collector pauses was not measured.
