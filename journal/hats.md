# HATS in both directions

## Nested columns as child tables

A nested light curve loaded only as arrays of its parent, so every aggregate needed `UNNEST`. Now `nested_column` makes its elements the rows of a table.

- Flattening the existing array columns was rejected without a prototype: it would inherit the limit of 1,000,000 elements, and a field that is an array would be text.
  `NestedParquetFormat` wraps the decoder's leaf arrays instead.
- A split needs its exact row count, and the footer counts an empty or NULL list as one value. So inspection reads the smallest repeated leaf.
- The smallest leaf may be a damaged one whose lists are all empty. Its split would have had no rows and been skipped, so inspection compares the other fields' lengths in that case.
- A field with the parent ID's name keeps its prefix. Using it as the parent ID would silently attach rows by their own IDs.
- Any dotted path used to disable Parquet projection. Now only a dot within a name does. Its gain was not measured by itself.

## Export

| option | outcome |
| --- | --- |
| SQL for each partition | Not built: it needs a join and a sort for each chunk in the cluster, and loses the input order of child rows. |
| Workers write the files | Not built: the output directory is the client's. |
| The client converts the files of the plain export | Chosen. It assumes only that a child row is in its parent's chunk, so a chunk may have any number of files. |

The stored overlap files have no child rows, but LSDB requires a margin with the catalog's schema. The first pass therefore copies rows near other chunks, with their
children, to edge files, and a second pass runs the same sort on those. `DIRECTORY/TABLE` is a collection, because only then does `open_catalog` attach the margin by default.

20 million detections (841 MB stored) became 907 MiB, and a margin of 134 MiB. Single runs on a busy machine took 13.6 s with a heap of 2.4 GB, and 26.7 s with 300 MB and
one converting thread. Zstandard was the largest item of the profile, at 15%.

The first files had no statistics for lists. hats 0.9.0 validated them, but LSDB's `random_sample` raised IndexError, so every column chunk now has statistics.
The sorter needs the Vector API, so the launcher adds that module for this command, and the JVM prints its incubator warning.

## Comparison with LSDB

docs/hats.md has the figures. LSDB took about 3 s for every feature, and Numba hardly changed that. Reading one field of all partitions took 5.4 processor seconds with
`pyarrow.parquet.read_table`, which LSDB calls, against 0.5 with `ParquetFile.read`, and 4.6 for all 16 fields. So the ratios of 12 to 45 measure mostly reading.
A catalog with only the three fields in use was not measured, and might give under 10.

## Periods in the generator

The default profile's variables have a random phase in each detection. Giving them periods would change the rows that released options generate, so the tutorial
generates a small `--deep` catalog. In it, all 52 stars with a reduced chi-square above 2 were true variables, and their periods were recovered within 0.3%.
