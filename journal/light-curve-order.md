# Groups, windows and percentiles of long light curves

## Problem
The clustered operators were tuned on 50 rows for each object. At 1,000, in band order, they listed and gathered the rows of each band, ranked
up to 640 rows quadratically, sent longer partitions through the general sort, and sorted a whole curve to find its first row. In a profile of 18 such
scans, sorting took 26%, window aggregates 14%, percentiles 7%, and dividing by band with its gathers 10%.

## Method
The 18 scans ran as one shared scan in one thread: 11 `main` and `science` templates, and 7 further queries of the same kinds. Two builds alternated chunk by chunk
on one core of a busy AMD EPYC with AVX-512, and their results had to have equal bits. Figures are medians of 3 to 9 rounds, in ns for each
of the 20 million detections, with the scan's filter and its share of decoding. Absolute times varied by 30% between runs, so compare only within a row.

## Changes
| change | query | before | after |
| --- | --- | --- | --- |
| `RunDivision`: groups are row ranges | moments by object and band | 5.9 | 3.2 |
| | means by object and year, in one band | 2.8 | 1.8 |
| `LeadingRows`: a rank limit selects rows before the sort | brightest detection of each object | 6.9 | 2.2 |
| both | last three of each band | 11.0 | 3.1 |
| Sorted DOUBLE keys need no prefixes | LAG in one band | 2.4 | 2.0 |
| `SegmentPartitioner`: vector quicksort down to 48 rows | LEAD in time order over all bands | 12.5 | 7.2 |
| One merge pass over the band runs instead | the same | 9.7 | 7.8 |
| LAG and LEAD copy and expand, without a scatter | LAG by object and band | 3.7 | 2.6 |
| `RealPercentiles`: exact 32-bit keys | two percentiles by object and band | 5.9 | 4.0 |
| `FrameExtrema` | running maximum in one band | 10.7 | 3.0 |
| DISTINCT reads one row of each run | bands of each object | 2.6 | 1.8 |

| time of all changes, as a fraction of that before | |
| --- | --- |
| the 18 scans, `order_by: [band, mjd]` (0.71 and 0.82 in two steps) | 0.58 |
| the same, with 20,000 rows for each object | 0.44 |
| the same, without `order_by` | 0.73 |
| the 80 detection and join scans of `main` and `science` | 0.92 |
| these 80 at 50 rows for each object | 0.99 |

Of this table, only the last row includes the merge pass.

## Decisions
- **Runs come from the data, not from a plan property.** `ValueRuns` compares adjacent codes with `Arrays.mismatch`, at 0.3 ns a row, once for all scans that share the column, and gives
  up after about 25 short runs. So it also serves compacted batches, `visit.band` and expressions of time, and no wrong declaration can change an answer.
  A property would have saved that pass and the test of the times.
- **The time order is not shared between scans.** A window whose filter keeps under half of the rows gets a compacted batch of its own. A shared order
  would cover all rows, and each scan would still filter it, so by estimate it pays only when the selectivities of such scans sum to over 1.5. Of the 80, one needs a merge. It was not built.
- **That merge is the price of `order_by`.** The LEAD over all bands costs 3.3 ns on a release in time order, and about 7 in band order.
- A rank limit is a field of the window and the filter stays, so a worker that ignores the field returns the same rows.

## Other checks, and what failed
- With `-XX:UseAVX=2`, the 18 scans took 0.62 of their time.
- With parents of up to 22,405 rows and all 80 scans in one pass, no sample fell in `scanLargeParent`, so each parent stayed in one batch.
- At 50 rows for each object, six window and band scans together took 1.02, and LEAD over all bands 1.05, in two runs. Partitioning only segments of over 640 rows did not change that.
- Evaluating the argument of an aggregate with `FILTER (WHERE band = ...)` only at the filter's rows gained nothing (7.5 and 7.4 ns), and was dropped.
