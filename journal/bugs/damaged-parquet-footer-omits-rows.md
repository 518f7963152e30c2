# A Parquet file with a damaged footer was loaded without its rows

**Found by** an independent model-run test of the clients and readers.

**Symptom.** After one flipped bit in the footer of an input file, the release was published without that file's rows.

**Cause.** Hardwood substitutes 0 or an empty list for a missing required field, and the reader skips row groups without rows.

**Fix.** If a file has no rows, or its row groups do not add up to its `num_rows`, the Thrift parser validates the footer. In the second case, each row group also needs a column with as many values as it has rows.

**Not covered.** A footer has no checksum, so damage that leaves it well-formed, such as a changed name, is not detected.

**Test.** `ParquetFooterTest`.
