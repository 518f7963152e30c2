# Arrays

## Problem
Lists and vectors loaded as text, so a light curve or spectrum could not be analysed in SQL, and clients received strings.

## Design: an array is one byte string
An array is one entry of a `BytesColumn`, with a canonical encoding of NULL elements (`ArrayView`). Joins, sorts, spills and exchanges
then need no new vector type. Offsets with a child vector, as in Arrow, would have needed a case in each of them; that was not built or measured.

Byte order is not element order, and -0.0 differs from 0.0. The binder therefore refuses arrays wherever SQL needs an order, and normalizes
floating-point arrays in keys and comparisons. `ARRAY_AGG` sorts by all its arguments, so retries and chunking cannot change its result.
Calls with one `ORDER BY` share a state and a sort.

## Measurements
The deep profile: 19,981,162 detections in 19,559 light curves. Two workers of 2 cores and 1 GB through `/tap/sync`, against DuckDB with 4 threads
on the Parquet input. Three alternating runs after two warm-ups of Skyshard, with equal first rows. The machine's load average was about 50
on 32 cores, so only large ratios are significant. Times are the median and range in seconds.

| query | Skyshard | DuckDB |
| --- | --- | --- |
| two ordered `ARRAY_AGG` by object | 0.26 (0.24-0.30) | 9.5 (8.8-10.5); with `list_sort`, in a later run, 2.1 (1.9-2.4) |
| `UNNEST` of two arrays, filtered | 0.26 (0.19-0.30) | 0.45 (0.38-0.48) |
| `UNNEST`, grouped by object | 0.20 (0.20-0.25) | 0.15 (0.13-0.19) |
| `UNNEST`, grouped by a text element | 0.51 (0.49-0.71) | 0.61 (0.53-0.64) |
| `MEDIAN` in a subquery on `UNNEST` | 0.57 (0.50-0.67) | `list_median`: 0.39 (0.38-0.47) |
| `LEFT JOIN UNNEST ... ON TRUE` | 0.12 (0.08-0.14) | 0.16 (0.15-0.28) |

DuckDB's queries have `UNNEST` in the select list. The outer `UNNEST` needs no join; the general plan that it replaced was not timed.
A subquery on `UNNEST` still has that plan, which groups and joins by the array's bytes.

## What failed
- `ARRAY_AGG(DISTINCT x)` returned NULL twice where the planner replaces DISTINCT by an inner `GROUP BY`, which keeps NULLs.
- An export wrote the type `REAL_ARRAY`, which no manifest accepts.
- With 3,000 arrays of 100,000 REALs (1.2 GB) on 1 GB workers, scans, `UNNEST`, a self-join and a sort completed, but `DISTINCT` and `LAG`
  exhausted the heap. An aggregate's output batches and a window's buffer were limited only in rows; both now also count bytes.
  The planner still assumes 100 elements, and runs both on one node.
