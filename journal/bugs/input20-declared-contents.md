# INPUT20: an incomplete HATS catalog was published

**Symptom.** A catalog of three partitions, one of whose files was deleted, loaded with two of three rows. No metadata file was read.

**Fix.** `FileSelection` compares the listed files with `partition_info.csv` and Parquet's `_metadata`, and attaches the declared row
counts, also those of a CDS ReadMe. The coordinator checks them after the inspection phase, which counts every file's rows anyway. Reading
the footers while listing would put one request for each file on the coordinator; that was not built. The time to stream a large `_metadata` was not measured.

| case | decision | reason |
| --- | --- | --- |
| A glob selects part of a catalog | Only partitions that it would match must exist. | Loading one region is ordinary. |
| `_metadata` or a ReadMe below the directory where a glob starts | Checked | At first only that directory was searched, and an independent test loaded two of three CDS parts with `c*/t.dat.*`. |
| A HATS file that is not listed | Error | A leftover of an earlier partitioning repeats rows. |
| A file that `_metadata` does not list | Loads | Writers append without updating the summary. |
| More rows than `nrows` or `\RowsRetrieved` | Loads | Every row is read. |
| `\RowsRetrieved` in another spacing than IRSA's | Ignored | Table editors copy keywords to a subset of the rows. |
| `OVERFLOW` | Refused in a load, accepted in an upload | A release would silently lack rows, whereas a sample taken with `MAXREC` is an ordinary upload. |
| FITS `NEXTEND` | Ignored | It is copied with the primary header when one extension is extracted. So a file that is truncated exactly between extensions loads. |

**Tests.** `FileSelectionTest`, `FormatDetectorTest`. On a cluster, a dataset written by pyarrow and a HATS catalog were refused after a file was shortened or deleted.
