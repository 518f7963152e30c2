# Neighbor joins

## Problem
The result must equal `Sphere.getDistance` on every pair, for radii from a milliarcsecond to 180 degrees, at the poles and across
ra = 0. Density runs from 250 objects per square degree (a test catalog) to 20 million (the bulge), where a radius of 10 arcsec
gives 460 pairs for each row. The exact distance costs 41 ns, too much to spend on each pair. Timings are thread CPU time on one
core of a loaded 32-core AMD EPYC machine with AVX-512, for uniform points in HEALPix order, as ranges over five runs.

## The index
| option | why not |
| --- | --- |
| Zones sorted by ra, with binary search | A sort to build, and a search of about 15 unpredictable branches in each zone. |
| A dense grid over the bounding box | Quadratic for a tight cluster plus one outlier, and for the scattered cells of a hash partition. |
| HEALPix neighbors | Nine lookups, and cells that cannot follow the radius closely. |
| Unit vectors and chord lengths | Two sines and two cosines for each row, even for the 98% that have no neighbor. |
| Hashed zones with consecutive ra cells (chosen) | |

Only the last was built. It is a counting sort (20-60 ns per row), a range of ra is one run of entries, and its memory does not
depend on the extent. The cell size follows the density, not the radius, so queries with different radii share one grid; a
second one is built only if a radius is over 16 cells or the cells are crowded.

A planar estimate with a first-order cosine has a relative error below 2e-5 for offsets up to 0.25 degrees. It decides every
pair except those within 1e-4 of the radius, which get the exact function. Larger offsets, and positions out of range (an
expression can give dec = 91), always get the exact function.

## What each change gained
ns per left row for each query, index construction included:

| | 250 per deg² | 1 million | 20 million |
| --- | --- | --- | --- |
| One query at 10 arcsec: scalar box test, then scalar estimate | 176-214 | 694-715 | 5,530-5,870 |
| One Vector API pass that tests, estimates and compresses; 1.5 rows in a cell | 127-175 | 339-374 | 1,570-1,710 |
| The same with 6 rows in a cell (4 was kept) | 135-146 | 270-292 | 1,650-1,690 |
| Eight queries at 1 to 10 arcsec, sharing the index | 84-93 | 159-163 | 718-737 |
| The same, also sharing each batch's pairs | 22-28 | 183-694 | not attempted by the code |

Packing the estimate's high 32 bits and the row into one long made the vector pass possible: one compress, one output array, and
integer comparisons afterwards.

Sharing pairs was expected to win everywhere, and did beat the scalar search at 1 million (183-271 against 328-333). Against the
vector search it lost: writing 25 pairs for each row and reading them eight times costs as much as searching again, and the
allocation makes it erratic. Splitting the filter into two branch-free passes did not help. Pairs are now shared only up to 8 for
each row, where the gain is 4x.

## The right side is not built for each query
The first interface pushed each query's filtered right rows into its own build. Then no two queries share anything. The right
input's filters and projections are instead evaluated over the chunk's stored row numbers, a filter is a bitmap tested on each
pair, and columns are shared by expression.

## Knowing who else will come
In a real pass the first join to reach a chunk saw no other and searched alone, and every later join with a larger radius
repeated the shared search. Each join now carries the count and largest radius that it saw in its previous chunk. For the survey
day's eight neighbor queries on 200,000 objects, two side-by-side runs went from 272 to 249 and from 210 to 146 ns per object for
all eight. A join that expects to be alone indexes only its filtered rows; the benchmark's filters are too weak for that to show
above the noise.

Alone, those queries take 50-90 ns per object with decoding. A simplified zone join in DuckDB, with no distance computed, took 304
on one thread. The eight together are under 3% of the survey day's CPU time on a sparse sky, so the rest was left.
