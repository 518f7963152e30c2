# Table samples

## Problem

An astronomer who wanted to try a query on 1% of the catalog wrote `WHERE RAND() < 0.01`, which costs a full scan.

## Options

Only the last was built.

| Unit of sampling | Assessment |
| --- | --- |
| Whole chunks | The fewest seeks, but 1% of a 120-chunk release is one field of the sky. |
| Rows | Every page holds a selected row, so nothing is saved. |
| Pages, skipped by storage alone | Pruning is allowed to be conservative: slices span gaps and are shared among scans. The sample would depend on the other queries. |
| Blocks of row IDs, as a filter with a derived pruning constraint | The filter alone defines the answer, so retries, outer joins and shared slices cannot change it. |

## Measurements

A local cluster of two workers held 1.7 million objects and 85 million detections in 120 chunks. Each cell gives the
percentage of the unsampled query's rows, and of its `scan_bytes_read` plus `lookup_bytes_read`, for `SYSTEM (1)` with the
seeds 1, 2 and 3.

| Sampled table | First version (a5fbb70): rows | bytes | Chosen: rows | bytes |
| --- | --- | --- | --- | --- |
| `object` | 0.98, 0.96, 0.48 | 0.96, 0.96, 0.48 | 1.11, 1.02, 0.86 | 1.10, 1.01, 0.84 |
| `object`, joined to `detection` | 0.98, 0.96, 0.48 | 1.13, 1.09, 0.55 | 1.11, 1.03, 0.86 | 1.28, 1.18, 0.99 |
| `detection` | 0.99, 1.03, 1.02 | 2.88, 3.00, 2.99 | 0.98, 1.06, 0.96 | 1.20, 1.29, 1.17 |

The first version held two wrong guesses.

- It chose one of each 100 blocks of a chunk with an independent offset. These chunks have 14 blocks, so the stratification did
  nothing, and one seed gave half of the expected rows. The offsets of successive chunks now advance by the golden ratio.
  This is the only change in the first two lines of the table.
- A child table's block was one page. A scan extends a block to whole parents, which touches both neighboring pages, hence
  3%. The block is now eight pages.

Not measured: disks. With 200,000 objects in a chunk, 1% is two pages of each column, so a sample of the parent table alone
should be bound by seeks, and save less time than bytes.
