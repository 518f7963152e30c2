# Chunking

## Problem
A scan ends with its slowest chunk, and a chunk must fit a worker's read-ahead memory, but the sky is not uniform. All figures
here are computed from the generator's model, at 3,265 bytes for each object with its detections.

## Fixed grid or adaptive cells
| chunk map for 10 million objects | chunks | largest / mean |
| --- | --- | --- |
| fixed grid, order 4 | 3,072 | 18.9 |
| fixed grid, order 5 | 12,288 | 21.0 |
| cells split until they hold 64 MB | 1,110 | 2.3 |

A finer grid does not help, because the bulge is wider than its cells. Adaptive cells are the default. `--grid-order` keeps
the grid, to test that a dense chunk is shared among cores.

Cutting the HEALPix curve into ranges of equal bytes would bring the ratio to 1. It was not built: a range is a ragged union
of cells with a longer boundary, so it has more overlap, and pruning could no longer treat a chunk as one cell.

## Sizes for loaded data
The chunk map must be known before rows are shuffled, and the coordinator may not hold anything that grows with the rows. A
histogram at a fixed order is too large for a sparse catalog and too coarse for a dense field. So workers sample positions
in proportion to bytes, children included, and the sample grows only with the chunk count.

| samples for each full chunk | chunks | largest / target (one seed) |
| --- | --- | --- |
| 16 | 1,113 | 1.63 |
| 64 (chosen) | 1,128 | 1.12 |
| 256 | 1,113 | 1.04 |

Whether a row is sampled depends on a hash of its ID. Taking every n-th byte has less noise, but depends on the order in
which blocks arrive, and a resumed load must reproduce the same map.

## Default size
| objects | worker cores | target | chunks | mean / target |
| --- | --- | --- | --- | --- |
| 200,000 | 16 | 23 MB | 75 | 0.38 |
| 200,000 | 1,000 | 1 MB | 1,257 | 0.50 |
| 10 million | 32 | 67 MB | 1,110 | 0.44 |
| 60 million | 1,200 | 67 MB | 5,574 | 0.52 |
| 40 billion | 9,600 | 2.6 GB | 95,901 | 0.52 |

The first rule for the limit of 200,000 chunks assumed the usual fill of 0.45. At 40 billion objects it gave 255,408 chunks
with a fill of 0.35: most of the sky is isotropic, so its cells all cross the threshold together. The rule now assumes 0.25.
Planning the largest map takes under 0.2 s. The bounds of 1 MB and 64 MB are judgments, not tuned on scans.

## Overlap
With 10 million objects and a 60 arcsec margin, overlap rows are 1.6% of the object rows. A cell is not split below the
margin's size, where every row would be copied to many chunks. The test for "within the margin" is conservative by about a
quarter of the margin, which bounds the depth of its search. A row far from its cell's edges, in the cell's own x and y
coordinates, skips the test.

## Orphans
Rows with one unknown parent ID must stay together, for lookups and for GROUP BY. Hashing the ID to a chunk is the obvious
way, but pruning uses each file's real bounds, and one stray row would make its chunk match cones anywhere on the sky. So the
group goes to the least HEALPix index among its rows' positions, and a row with a NULL parent goes by its own position.
Only rows without a position are hashed.
