# File encoding and the read path

**Problem.** The same files serve scans, which should decode at memory speed, and lookups of one row. They must be standard
Parquet, every read must be checksummed, and 500 million detections must fit in about 30 GB.

**Method.** `StorageBenchmark` (storage tests): one thread's CPU time on 16 million cached rows shaped like detections (17
columns, 58 bytes), median of 5 passes, on a 32-core AMD EPYC VM with AVX-512. Other work kept the load average between 6 and
60, and whole runs differ by up to 2x, so only figures from the same run are compared.

## No compression
The ten noisy floating-point columns are 48 of a detection's 56 bytes. On 534,000 generated rows, with pyarrow 25:

| Encoding | Bytes per row | Read, ns per row |
| --- | --- | --- |
| PLAIN | 48.0 | 14.8 |
| PLAIN, LZ4 | 48.2 | 16.0 |
| PLAIN, Zstandard | 43.0 | 50.9 |
| BYTE_STREAM_SPLIT, Zstandard | 36.5 | 35.5 |

Splitting the bytes saves 24% and costs 20 ns per row, as much as our whole decode. It would pay on a cluster that is
disk-bound with idle cores; it is not built. The other seven columns take 7.7 bytes with dictionaries and deltas. The parent
ID needs no special case: as dictionary runs it is 0.36 bytes per row.

## A page directory instead of Thrift
Parquet's checksums cover page bodies, but neither page headers nor the footer, so a flipped bit in an offset or a minimum
would go unnoticed. The writer therefore adds a flat, checksummed table of all pages, whose checksum is in the manifest. That
also detects a stale file, and opening a file becomes one read without parsing. It costs 40 bytes per page, 0.3% of a
detection file. We did not build a Thrift-based reader to compare; the reason is integrity, not speed.

## Copy, verify, decode
Each page is copied into its reader's heap buffer, checksummed there, and decoded from there. Decoding straight from the
mapping would save one copy within the cache, but the checksum would then not cover the bytes that are used, and every
decoder would meet both heap and native memory. With the copy, one set of decoders serves all read modes.

| Scan mode, ns per row | Run 1 | Run 2 | Run 3 | Run 4 (quietest) |
| --- | --- | --- | --- | --- |
| memory mapping | 19.1 | 21.5 | 21.3 | 12.4 |
| reads into pooled buffers | 27.8 | 23.8 | 19.3 | 15.0 |
| the same with direct I/O | 31.1 | 28.7 | 30.1 | 20.4 |

Mapping won three of these four runs and needs no buffers, so it is the default. A plain float column takes 0.41 ns per value in
the quiet run, 10 GB/s with its checksum. Direct I/O stays as a switch for data far larger than memory. Limited to 50 MB/s and
200 reads per second on each of two workers, 80 scans of a 0.89 GB release took 11.5, 12.1 and (with cold JVMs) 18.6 s,
against 8.9 s for reading it once.

The first mapped reader had two faults:
- It prefetched with `MemorySegment.load`, which waits for the disk in page faults, and no safepoint can start meanwhile.
  It now asks whether the range is resident, and otherwise reads it with system calls.
- It caught `InternalError` around the copy, to report a truncated file. A test program showed that compiled code raises the
  error later, outside that `try`. The handler now also covers the checksum test, which fails first.

## Changes to decoding, each by itself
| Change | Effect |
| --- | --- |
| Integer dictionaries that are half dense become whole ranges, so decoding adds a base | 0.95-1.06 to 0.36-0.38 ns per value; ID index search 17 to 7 us |
| Gathering into the typed array instead of a byte buffer | none (1.11 and 1.08 ns); removed |
| `long[]` dictionaries; the Vector API's gather | none: 0.41-0.71 and 0.67-0.76 ns against 0.45-0.60 in isolation; not adopted |
| The writer abandons a dictionary if its first 4,096 entries have under 64 repeats | 88 to 68 ns per row |
| The writer finds NaN by subtraction instead of a branch | 3.55, 3.58, 4.49 to 3.49, 2.66, 2.60 ns per value at 10% NULLs |
| Pooling readers' buffers across slices | not built: allocating them is 0.4% of a worker's CPU samples |
| One pair of intermediate buffers for each thread; adjacent columns in one read | not measured alone |

Storage is 6-9% of a worker's CPU samples with 80 scans sharing passes, and 22% with one scan at a time (15 million rows), so
we stopped here.

## Lookups
Parent tables have pages of 1,024 rows and children of 4,096; other sizes were not tried. A cached row of 45 columns takes
100-160 us, about 3 us for each system call and page. Fifty child rows of 6 columns take 60-140 us, mostly for two 160 KB
dictionaries. We had hoped for tens of microseconds. A cache of dictionaries or a mapping would get there, but storage was
only 9% of a worker's CPU samples under interactive load.

## Cold JVMs
The Vector API is very slow until the optimizing compiler has run. The first 80 scans after a start took 122-144 s of CPU, the
next 24-26 s; 42% of the first run's samples were in uncompiled vector code and 32% in the compiler. No JVM option helped (two
runs each): compile thresholds scaled by 0.1 gave 150-156 s, blocking compilation of the kernels 120-137 s, and eight compiler
threads 114-124 s.

## A second round
Measured as in [compact-batches.md](compact-batches.md), in ns per row.

| Copying, checking and decoding 56 bytes, best of 6 | AVX2 | AVX-512 |
| --- | --- | --- |
| copy, CRC-32, copy | 7.7 | 4.9 |
| the same with one buffer for all columns | 7.6 | 4.7 |
| the same with CRC-32C | 5.6 | 4.7 |
| touching each 4 KB page first | 5.9 | 4.8 |
| CRC-32C on the mapping, then one copy | 7.0 | 3.8 |
| one copy without a checksum | 3.1 | 3.2 |

Avoiding the first copy lost under AVX2, and would verify other bytes than those decoded. So the page directory's second version
only changes the checksum; page headers keep Parquet's CRC-32. In the mix the checksum fell from 6.2 to 3-4 ns.

| Change | Effect by itself |
| --- | --- |
| Readers keep their arrays between slices | 15 bytes less allocation per row; no time gained |
| NULLs of REAL columns spread by a permutation table, straight into the vector | 2.2 to about 1 ns in the mix. With AVX-512 these 256-bit vectors were boxed in one of two runs (30 bytes per row), so that uses its expand instruction |
| Dictionary values gathered straight into the vector, after loading the dictionary in order | about 1 ns less in the mix |
| A request for under 7% of a batch skips pages without such rows, and decodes single values | alone: 6.4 to 3.1 ns for the light curves of 2% of the objects, 7.3 to 4.4 for very rare rows, 11.1 to 10.1 for one row in 250 |

One row in 250 still needs every page copied and checked. A column that two queries read in one batch is decoded whole for
the next 64 batches, so the mix neither gains nor loses.

Splitting bytes with compression, for smaller files, was built later ([split-floats.md](split-floats.md)).

## Cold lookups
A lookup read its pages one after another, so on a busy disk it waited in the queue once for each column and chunk. It now
advises the kernel of all pages first (`posix_madvise` on the file's mapping). Medians of 150 lookups in a new JVM, on an idle local disk,
in two runs:

| | Without advice, us | With advice, us |
| --- | --- | --- |
| one row of 45 columns, not cached | 2,371, 2,700 | 1,302, 1,268 |
| a light curve of 6 columns, not cached | 1,539, 1,340 | 751, 630 |
| one row of 45 columns, cached | 507, 477 | 574, 539 |

Advice costs cached lookups up to 13%, so it is given only for 10 s after lookups have waited for the disk. The number of disk
operations is unchanged: reading through from one column's page to the next would cost as much as a second operation at
100 MiB/s and 2,000 operations per second.
