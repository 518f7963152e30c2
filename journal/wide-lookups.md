# Lookups in wide tables

**Problem.** In an 800 MB chunk of 1,000 columns, a cold lookup of two columns read 8.6 MB, nearly all page directory, and
`SELECT *` took 1,005 reads. A worker's 2,000 replicas would have over 20 GB of directories. A row group of 48 MiB held
12,000 rows, so a one-column scan read 48 kB at a time.

## Directory blocks
A scan needs all pages of a few columns, and a light curve one page of many. Storing the entries in both orders would serve
both; one order in blocks of 32 kB, by row group and adjacent columns, does nearly as well with one code path, because a row
group's blocks are adjacent. By calculation the root of a 3 GB chunk's file is 8 to 14 kB, so 2,000 replicas need about 50 MB.
Files therefore stay open instead of expiring after two minutes.

## Whole rows
| Layout | `SELECT *` by ID | One-column scan | Disk |
| --- | --- | --- | --- |
| columns only | 1,005 reads | 1x | 1x |
| 16 packed groups of 64 columns (calculated, not built) | 16 reads, plus the directory | 64x the bytes | 1x |
| a row-major copy (built) | 1 read, plus its index | 1x | object files 2.2x |

Packed groups miss 16 reads once the ID index and the directory count, multiply the bytes of every narrow scan, and are not
Parquet columns that other programs can read. We judged that no measurement could save them. The copy lies inside the Parquet
file, so manifests, placement and repair did not change. With [compression](split-floats.md), 200,000 wide objects and their
detections take 3.34 GB, against 3.0 GB at the uncompressed row sizes: 12% more. A catalog without a child table doubles.

Detections get no copy: they are three quarters of the bytes. `SELECT *` of a light curve thus still takes one read for each
column, though all at once.

## Results
One worker with 15 chunks of up to 400 MB, restarted, and the files evicted from the page cache before each of four queries.
Reads and bytes are the kernel's counts for the worker's cgroup, ID index included.

| Query | Reads | kB |
| --- | --- | --- |
| `SELECT *` by ID, 1,000 columns | 3-6 | 32-69 |
| 2 columns by ID | 3-4 | 28-40 |
| light curve of 50 rows, 4 columns | 8-11 | 331-413 |
| the same, all 58 columns | 63-64 | 1,372-1,425 |
| cone of 6-57 rows, 5 columns | 7-11 | 176-208 |
| cone of 8-57 rows, all columns | 7-12 | 208-2,256 |

The dictionary of `mjd` is 158 kB of each light curve.

## Row groups
At 125 MiB/s and 300 operations per second, a read must have 430 kB. Row groups of 262,144 rows give a REAL column twice that,
but would take 1 GB of heap. The writer spills its 48 MiB buffer to a temporary file and reads it back in bands of columns.
The first version could not write such a file at all, because only tests of the inner writer reached that code;
`WideLookupTest` now writes a whole chunk.

## ID index
With one page for each row group, a key's three pages are adjacent and take one read instead of three. Interpolation replaces
the binary search over pages, which would load several directory blocks.
