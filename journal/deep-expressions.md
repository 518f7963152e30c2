# Expressions and filters on long light curves

## Problem
Expressions, filters and the shared scan itself took 39% of the time of the `main` detection scans and 33% of the `science` ones, at 1,000 detections for each object
(see also [deep-roofline.md](deep-roofline.md)). The goal was a third of that time. **It was missed:** the changes below remove about a third of it, not two thirds.

## Method
One thread ran the 40 detection and join scans of each template set as one shared scan, over 20 million cached detections in (band, mjd) order. There were 20,000 visits,
and 1,250 to 2,500 in a chunk. A third list has 192 variants of the `main` scans, as in a mix of 400. Each build had its own JVM, and they alternated chunk by chunk on one core
of an AMD EPYC with AVX-512. Figures are median ratios of thread processor time over two to five rounds. All builds gave the same digests of their results.

The machine's load was 20 to 110 on 32 cores. Equal builds usually agreed within 2%, so smaller differences mean nothing. **None of this was timed by itself with all cores scanning.**

## What was kept
Each row is against the row before it, as a share of the whole list's time.

| change | main | science | 192 scans |
| --- | --- | --- | --- |
| Lookups of visit columns in loops without a test for a missing row | -4 to -7% | -1% | |
| Rows compressed directly into a scan's buffer; parent IDs decoded and buffered for each run; conditions on the parent combined on its rows | -3.6% | -3.5% | |
| All scans' tests of a column run consecutively | -0.5% | -0.6% | |
| Lookups and costly functions evaluated for each dictionary entry | -1.8% | -5.3% | |
| One comparison for a range with one bound (0.05 against 0.09 ns for each REAL in isolation) | -0.2% | 0% | |
| A batch size for each table, and a budget in bytes for the buffers | | | -0.5% |
| One buffer for all scans with the same selective condition | -3.6% | | -3.9% |

With 50 detections for each object and random visits, the first three rows gained 5%, and the last one changed nothing. The two in between lost 3.6% there, probably because
`FLOOR(mjd / 4)` became a lookup in 160 kB; expressions that cheap no longer use the dictionary. Four lone joins were up to 11% faster on the deep catalog after the first five rows. On the other
two were within 3%. One measured +38% after 20 warm-up rounds and 0% after 40. One measured +9%, 0% and +18% in three JVMs; the last reached 0% in its final round, which suggests late compilation.

**Dictionary entries.** A chunk's visits lie on as many cache lines of each visit column, so a lookup cost 0.8 to 1.4 ns in the mix, against 0.25 in a table that fits the first-level cache.
An expression of one dictionary-encoded column is now computed for the entries, and looked up by code. Its cost for each row then does not depend on the size of `visit`; 2 million visits were not timed.
Expressions that can fail are excluded, since no selected row need have the failing entry. Assigning codes in the executor would work for any encoding, but costs one scattered lookup for each row, and was not built.

The results were at first bounded by their count, 256 for each graph. With 19,500 entries, 80 scans of sines of `mjd` then held 571 MB and ended a 1 GB worker of 8 cores. They now have a 64th of the heap, and are dropped
after each slice, and those scans hold 145 MB (97 MB in 295433e3). The figures above predate that; one thread used to keep them for all slices of a segment.

**Shared buffers.** Scans with `band = 'r'` each copied their columns, and each ran for every batch to do so. They now run only when their common buffer is full. With 8,192 rows, as in a scan's own
buffer, that gained 1.6%, -1.3% and 1.3% on the three lists. The rest comes from 16,384 rows, which a few shared buffers can afford.

**Hundreds of scans.** Buffering used to stop for all scans once their count exceeded a limit: 192 for a heap of 24 GB on 32 cores. The list above is just within it. The vectors of object scans also reduced the batches of detections.

## Tried without gain
| attempt | main | science |
| --- | --- | --- |
| Batches of 4,096, 8,192 and 65,536 rows | +18%, +5%, -1% | |
| No buffers | +4% | |
| Buffers of 2,048 rows | +2% | +6% |
| Buffering only below 10% of the rows, not 25% | +5% | |
| Applying all cheap conditions before buffering | +1% | |
| Running the buffered scans first; also consuming full buffers last | +1%; +2% | |
| Ordering scans by their most widely used columns | 0% | |
| Not timing each scan's step | no gain | |

These were changes of a constant or a few lines, and were not committed. The next designs were written by hand and timed in isolation, on 16,384 cached rows, in ns for each row:

| work | separate kernels | alternative |
| --- | --- | --- |
| three thresholds on three columns | 0.16-0.18 | one Vector API loop: 0.15 |
| `flux / error >= c` | 0.24-0.25 | one Vector API loop: 0.21-0.28; one scalar loop, which is not vectorized: 1.2-1.6 |
| `mjd >= c` over sorted runs of 170 rows | 0.07-0.11 | a binary search in each run: 0.22-0.24 |
| `(flux - parent_flux) / error`, runs of 170 and of 1,000 rows | 0.26-0.29 and 0.20-0.26 | the parent's value as a scalar of each run: 0.21-0.24 and 0.15-0.16 |

A fused filter saves at most 0.03 ns, cannot share its tests, and is slow until it is compiled, so no generator was built. Scalars for parent values do win, but filling those vectors is under 1% of either list,
so they are still filled. Selections also remain bitmaps: compression skips their empty words, and a batch's bitmap has only 256.

## What remains
Percent of the whole list's samples, before shared buffers:

| | main | 192 scans |
| --- | --- | --- |
| compressing rows into buffers and compact batches | 4 | 5 |
| comparisons | 4 | 4 |
| arithmetic, mostly divisions | 4 | 2 |
| lookups | 3 | 3 |
| the rest: no method over 2.3% | 20 | 23 |

Most of the rest is methods that do almost no work, such as `Node.evaluate`. They appear to wait for each scan's nodes and buffers, which the other scans evict between batches.
A flat program in a few arrays for each scan would touch fewer cache lines. Decoding only the selected ranges of a column would save at most a part of 6%, since pages are verified and unpacked whole.

## A gap in the tests
The executor's test of buffered rows scans nine columns, and only scans of up to eight were buffered, so it never reached a buffer. The limit is now ten, since the budget in bytes bounds the memory.
