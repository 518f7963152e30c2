# Geometry columns and MOCs

## Problem
Geometry existed only in the binder. `s_region` loaded as text, which refused 37 of Rubin's 579 published queries. An uploaded result lost its
geometries, and a polygon from a subquery was joined by a nested loop. A gravitational-wave map had no spelling.

## Decisions
| question | options | choice |
| --- | --- | --- |
| Stored value | DOUBLE arrays; text with a type attribute. | Text. Results and personal tables already stored it, ObsCore returns STC-S as it was loaded, and unions and MOCs have no array form. Parsing is the cost; arrays were not measured. |
| Bounds | One statistic for each table; visible columns; hidden columns. | Three hidden DOUBLE columns. Statistics, page ranges and the neighbor join then apply unchanged, and only candidates are parsed. Visible ones would change `SELECT *`. |
| Their center | The footprint's own; the row's position. | The position if there is one, because chunks are placed by it. Equal footprints can then have different bounds, so a grouping drops them. |
| Replicated tables | An index in each worker's memory; sorting at load. | Sorting by HEALPix index, so that page ranges prune. |
| A radius on the build side | Its maximum; making it the probe side; classes of radii. | Classes within a factor of 4. The maximum of a computed polygon is 180 degrees, and the other orientation builds an index of the survey. `NeighborJoin.radius` keeps the maximum, so a node that ignores the new fields still answers correctly. |
| An undeclared `s_region` with an invalid value | Refuse the load; keep text. | Text, since such files loaded before. That costs a read of the column during inspection. |
| MOC in a plan | A binary literal; its text. | Text, parsed once in each process. The pruning constraint has run lengths. |

## Measurements
Times are from request to last byte, by one client, with four worker cores on a shared 32-core machine at a load average of about 30, and no scans beside them.
There are 20 million squares of 0.22 degrees and 2 million objects. The partitioned table was on two workers and was measured before the second change below.

| query | partitioned | replicated |
| --- | --- | --- |
| Footprints that cover a point: median and p99 of 580 | 8 ms, 23 ms | 7 ms, 18 ms |
| Footprints that intersect a box: of 130 | 29 ms, 89 ms | 23 ms, 45 ms |
| Join with 100 and 5,000 uploaded points (second of two runs) | 0.13 s, 2.5 s | 0.15 s, 2.7 s |
| Join with the objects of a 1-degree cone, 75,000 pairs (likewise) | 0.06 s | 0.07 s |
| Join with 200,000 objects, 4.7 million pairs (one run) | 7.3 s | 20 s, on one thread |
| Load (one run) | 65 s | 150 s |

| change | replicated query | before | after |
| --- | --- | --- | --- |
| Cache the ranges of the 20,000 pages, which were wrongly guessed to be the cost | point | 52 ms | 52 ms |
| Mark the kernels as fallible, so that `DictionaryKernel` does not parse whole pages | point | 52 ms | 7 ms |
| Stream the footprints past a gathered input of up to 64 MB, instead of exchanging them as the build side | large join | 68 s | 21 s |

For six maps of 50 to 100,000 cells, the selected objects equal mocpy's `contains_lonlat`. Counting them takes 0.08 to 0.11 s for a ring of 89,000 cells.
Pruning is a loss for 100,000 cells scattered over the sky: 0.39 to 0.45 s, against 0.12 s for a scan of this small catalog. A ring on a child table with one row for each object
also loses, by 0.23 to 0.37 s against 0.12 s. A cone of 50 cells takes 0.01 s instead of 0.07 s.
