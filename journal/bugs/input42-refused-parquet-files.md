# INPUT42: ordinary Parquet files were refused

- **Found by.** An independent model-run test.
- **Symptom.** Pandas stores `__index_level_0__` only in files whose index is no range, and a table of both kinds was refused, even with `exclude_columns`. A `uint8` of 200 that its writer had sign-extended was out of range.
- **Cause.** Each file needed every excluded column. Unsigned values were widened from 32 bits, whatever their declared width.
- **Fix.** An excluded column must be in one of the table's files, so a misspelled name is still an error. A table has the unnamed index only if all files do. A sign extension is removed.
- **Tests.** `AppendTest.excludesAColumnThatOnlySomeFilesHave` and `TableFilesTest.readsSignExtendedUnsignedValues`.
