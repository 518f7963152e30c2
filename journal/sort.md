# Sorting and top-N

## Problem
Sorts have to handle 100 million rows in 1 GB heaps, keys of any type, and NULLs in either position. Top-N runs inside shared
scans, where a whole query has a budget of a few nanoseconds for each row. Timings are thread CPU time on one core of a loaded
32-core AMD EPYC machine.

## In memory
| method, 4 million doubles spread over four decades | ns per row, 5 runs |
| --- | --- |
| Quicksort of row indexes with a comparator (fastutil) | 276-284 |
| Radix sort of (64-bit prefix, row) pairs | 34-49 |
| The whole operator, with two columns copied in and gathered out | 57-63 |
| The same with 16 MB of memory, so with spill files and a merge | 124-128 |

The usual design encodes all keys into one byte string for each row. We sort by the first key's prefix and descend into the next
key only within ties, so `ORDER BY flux, object_id` never encodes the IDs of rows with distinct fluxes. The radix digit is taken
from the range of values present, not from fixed bytes: IDs that share their top 30 bits cost no empty passes. A BIGINT needs 65
bits with NULL; instead of a second word, the two extreme prefixes are declared inexact and their ties compared by value.
The byte-string design was not built.

## Merging runs
A loser tree moves one row at a time, which for columns means a virtual call for each value. `RunMerger` instead takes from
every run the rows up to the least of their buffered last rows, and radix-sorts that block in cache. It repeats sorting work,
but copies in bulk and reuses the sorter. The last two rows of the table put the spill files and the merge together at about
65 ns. The loser tree was not built, so this is a choice by size of code, not by measurement.

## Top-N
The operator keeps up to 2N rows, truncates to N, and then rejects rows against the Nth. Floating-point keys get a Vector API
comparison; other columns are computed only for the survivors. Alone it costs 1.1-1.5 ns per row for N = 100.

The wrong guess was that a threshold always becomes selective. `ORDER BY detection_id DESC` reads IDs in nearly ascending order,
so every batch beat the threshold, and was copied and sorted. The first N or the last N rows of a batch bound that batch for two
passes over N values; a quickselect would be tighter on random data, where the threshold already works.

| query, ns per detection row with decoding, old and new run side by side | before | after | change |
| --- | --- | --- | --- |
| TOP 100 by `detection_id DESC` | 28.4 | 5.9 | the batch's own bound |
| TOP 100 by `band, psf_flux DESC` | 12.0 | 7.1 | one prefix for each dictionary entry |
| TOP 10,000 by `psf_flux DESC` | 4.2 | 3.2 | none applies: this is the noise of the comparison |

A threshold that survives a flush would reject more. It is reset on purpose: if the flushed partial result is rejected and its
chunks run again on the same instance, their rows would be counted twice toward N, or be dropped as ties with themselves.

## Gathering
Gathers were 9% of the survey day's profile, so they looked like a target. For 4,096 doubles from an array of 4,096 or 20,000,
the scalar loop with its NULL test took 0.8 and 1.3 ns per value, without the test 0.9 and 1.1, and an AVX-512 gather 1.0 and
1.3. The time is cache misses; the loop stayed.
