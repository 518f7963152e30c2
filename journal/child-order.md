# The stored order of child rows, and the deep catalog

## Problem
A parent's children were stored in input order, so no operator could assume anything about a light curve. The synthetic catalog had
50 detections for each object, from random visits, which hides the costs of 1,250 from shared ones ([deep-roofline.md](deep-roofline.md)).

## `order_by`
- **Sorting.** The counting sort by parent stays. Each parent's part of its permutation is then sorted by `RowSorter`, on a copy of only that
  parent's key values, so every column still moves once. Ranges that exceed the memory, and orphans, already went through `ExternalSorter`, which
  now gets the further keys. One sort by parent and keys would need 24 bytes for every row of the range at once; it was not built.
- **One comparison.** `storage` cannot depend on `executor`, so the comparison of values moved to `ValueOrder` in `common`. `ChunkWriter` checks
  every pair of rows with it, which is independent of the radix sort that ordered them.
- **No new format version.** A reader that ignores the field reads the same rows. The danger is the reverse: during a rolling upgrade, an old
  worker would write unsorted chunks for a manifest that declares an order. So each chunk entry says that its order was verified, and
  `ManifestBuilder` refuses one that does not.
- Only ascending order exists, since nothing would use a descending one.

Loading 20 million detections on 4 cores took 8.4 s without an order on 295433e3, and 12.5 s with one. These are single runs, and the second ran
while other work saturated the machine. On 32 otherwise idle cores, 60 million with three replicas took 30.1 s without and 27.7 s with it, again in one run each.

A parent of 1.5 million rows loaded on a 1 GB worker in 3.7 s, and in 2.5 s
as a value-added table. DuckDB's `ORDER BY band, mjd` and input row matched the stored order of all rows, with orphans, NULLs and non-ASCII text.

## `release generate --deep`
The ID index lists detection counts from an object's ordinal alone, without its position. Ordinals are in HEALPix order, so a deep field is a range
of ordinals, which also makes its share 1% at any size. The other fields are ranges of HEALPix indexes, and all have the same number of visits.
A field's visits are sorted by band and date once, and each object takes a sample in that order, so generation needs no sort of rows.

Unlike a real survey's, the fields do not overlap, `detection_id` ascends in stored order, and flux does not depend on the band.
Without the option, all 37 files of a wide release with orphans had the same checksums as those of 295433e3.
