# Assigning rows to groups

Later changes to the kernels are in [aggregation-speed.md](aggregation-speed.md).

## Problem
In the first version, `GROUP BY band` with COUNT and AVG cost 11.6 ns per row, of which the exact sum was less than 2. Every scalar pass
over the rows costs 0.3 to 1.3 ns, and there were eight: translate the code, hash, probe, and one update for each count and limb. The
method of measurement is in [partial-aggregates.md](partial-aggregates.md).

## Decision
No single arrangement wins, so each batch takes the cheapest that applies. All end as either runs of rows, which vector kernels reduce,
or one group ID for each row.

| arrangement | applies to | case | 90%: before, after | 15%: before, after |
| --- | --- | --- | --- | --- |
| One bitmap for each dictionary code, shared between queries, then rows in code order | one string key with up to 12 values | band: COUNT, AVG | 11.3, 3.6 | 12.8, 10.3 |
| | | band: five calls | 20.9, 5.8 | 18.4, 11.5 |
| The same, with each object's extent from bit counts | parent ID and such a key | object and band: COUNT, AVG, STDDEV | 21.3, 12.8 | 49.2, 59.0 |
| Counting sort by group ID | up to 256 groups and at least four words to update | detector: COUNT, AVG, STDDEV | 11.0, 8.0 | 11.4, 9.1 |
| An array indexed by the keys, in front of the hash table | small integers of any type, and strings | magnitude bin: COUNT | 5.6, 2.7 | 6.7, 4.3 |
| | | band and bin: COUNT, AVG | 12.4, 6.1 | 11.7, 7.0 |
| A first probe without branches | other keys | fractional bin: COUNT | 5.9, 5.3 | 5.3, 4.1 |
| One row count for all calls, less each call's NULLs | group IDs | visit: COUNT, AVG | 12.7, 12.1 | 19.8, 16.8 |
| Looking up only the first row of a run of equal keys | sky cells, attributes of the parent | HEALPix cell: COUNT, AVG | 12.5, 3.6 | 10.8, 6.2 |
| Value IDs kept between batches, with the last group of each | DISTINCT by parent ID | COUNT(DISTINCT visit) by object | 37.4, 6.1 | 89.9, 15.2 |

The first three rows were measured together with the register kernel for sums, which gains about 1 ns in these cases.

The array is only a cache: a key outside its ranges goes to the hash table, and the ranges are recomputed once the misses have paid for
it. Making the array index the group ID would save one load per row, but every change of range would move all states.

## What failed
- The array did nothing for HEALPix maps. Rows arrive in sky order, so a cell is seen in one or two batches and never again, and nearly
  every row was a first miss. Runs of equal keys fixed that.
- With 15% of the rows selected, an object and band has about two rows, and grouping by both became slower with runs. The cost is per group
  there, and remains the worst case among aggregates.
- Sharing group IDs or sums between queries was not built, apart from the code bitmaps. Queries with fresh constants select different rows and
  use different bin widths.

## Where the time goes now
On a worker that ran 240 scans of the survey day over 20 million detections, aggregation and hashing were 33% of the CPU samples. The
largest parts were the row-by-row limb updates (5%) and the array lookup (6%). Nothing else reached 3%.
