# Groups by dictionary code, and other work that aggregation can avoid

## Problem
[Faster loops](deep-aggregation.md) took only 5% off the scans of long light curves, so this attempt looked for work that no result needs.
**It removes one slow case and does not bring the mix near three times its speed.** The `main` scans did not measurably change.

Percent of the time of 40 detection and join scans on one thread, without the expressions and decoding that each operator requests:

| | main | science |
| --- | --- | --- |
| aggregation, windows and top-N | 39 | 45 |
| finding groups | 8 | 8 |
| adding rows by cell | 10 | 7 |
| exact sums of runs by object | 7 | 5 |
| other sums of runs and rows | 3 | 8 |
| sorting for windows | 0.4 | 3 |
| top-N | 1.3 | under 0.4 |
| medians by object | 0.7 | none |

On a worker with 8 threads and all 80 `main` scans, the first row was also 39% of the scan threads, and flushing and merging the threads' states 1.7%.

## Method
As in that entry: one thread, two JVMs that alternate chunk by chunk, and results with equal bits. Figures are ns for each detection, as medians of two to five rounds of one run.
The load was 25 to 150 on 32 cores, so compare only within a row; single scans that did not change differed by 15%, and by over 50% in the run of all 80. No whole cluster was timed.
Catalog A has 20 million detections and 1,250 to 5,000 visits in the sampled chunks. Catalog B is from `release generate --deep`, with 160,000 visits and up to 24,000 in a chunk.

## What was kept
| change | scan | before | after |
| --- | --- | --- | --- |
| `CodeCells` | two scans by a visit's ID and three of its columns, B | 34, 29 | 10, 7 |
| | the same, A | 5.0, 4.4 | 3.8, 3.3 |
| | two scans by visit ID, A | 2.7, 1.5 | 1.9, 1.4 |
| | three scans by a visit's band and seeing, A | 2.3, 1.9, 1.5 | 2.3, 2.0, 1.8 |
| `LogarithmBinKernel` takes a DOUBLE | histogram of the logarithm of time gaps | 11.0 | 7.9 |
| | of a ratio of sky levels | 11.5 | 8.5 |
| `MedianDeviation`: two selections, no sort | MAD by object | 18.6 | 7.8 |
| `SampleSorter` merges the band runs | VON_NEUMANN_ETA by object | 43.5 | 16.5 |
| `SampleAccumulator` copies by bitmap word | the same by object and band, which needs no sort | 13.2 | 9.9 |

All 80 scans of both sets took 0.86 of their time on B, nearly all through the first row. At 50 detections for each object, 21 scans of visits and times took 1.005.

If one encoded column determines all keys, its codes are the cells. The keys are evaluated for the dictionary entries that selected rows have, which is safe because such expressions cannot fail.
Each new dictionary costs an insertion and a drain for every code, and a slice has only about 100 rows for each. That cancels the gain where a small dense cache served the keys already.
A dictionary of over 8,192 entries is not packed: it only maps codes to groups, and only if the rows would otherwise be hashed.

## Tried without gain
These were never committed.

| attempt | result |
| --- | --- |
| Always mapping codes to group IDs | 12 scans by visit or night took 1.005 of their time, against 0.96 with codes as cells. The scalar load costs as much as the dense cache's. |
| Fixed loops over all 64 rows of a word in the sums of runs | 8 scans took 0.99 with AVX-512 and 1.00 with AVX2. |
| Selection and the segment sort for groups of about 8 rows | 11% and 17% slower, so short groups keep the comparison sorts. |

## Not built
- **HAVING and top-N from bounds of plain sums.** They could replace only part of the 5 to 7% for exact sums by object, and a plain sum takes 0.10 ns a row where an exact one takes 0.17. Candidates
  would be summed twice. The estimate is under 2%.
- **Applying the top-N threshold before the filter.** `SharedTopNBound` already shares it between threads, and the filters' columns are decoded for other scans anyway.
- **Sums by code that scans share.** Scans that differ only in conditions and keys on `visit` could read one array of sums for each batch. That is five of the 40 `main` scans, and an estimated 4 to 7%.

`DimensionGrouping` sorts the visits once for each query and worker. On B that window spilled, since it exceeded 131,072 rows, and preparing such scans took 2% of all 80.
[dimension-joins.md](dimension-joins.md#numbering-beside-dictionary-codes) compares the rewrite with `CodeCells`, and describes the removal of the spill.
