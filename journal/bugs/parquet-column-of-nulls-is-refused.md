# A large Parquet row group with a column of only NULLs was refused

**Found by** an independent model-run test of the fix to K13 ([INPUT6](input6-known-reader-bugs.md)), which caused it.

**Symptom.** A pyarrow file of 2.5 million rows in one row group failed with `NOT_A_DIRECT_BUFFER`.

**Cause.** The column's dictionary page is empty. The JDK's empty mapping is no direct buffer, which Snappy requires.

**Fix.** `MappedPages` neither maps nor decompresses an empty page.

**Cost.** None.

**Test.** `MappedPagesTest`.
