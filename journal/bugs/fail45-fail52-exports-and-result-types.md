# FAIL45, FAIL46, FAIL52: exports and results that failed

Independent model-run tests of the clients and the operator's tools found these.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| FAIL45: a table named `release.yaml` could not be exported. | Its directory had the manifest's path. | The manifest is then `release+manifest.yaml`, which no table can be named. | `KnownIssuesTest` |
| A HATS export did not load again if a child had the columns `id` and `ID`. | A nested field with the parent ID's name, in any case, keeps its prefix. | That child is written to flat files. | `HatsExportTest` |
| FAIL52: `taplint` reported other types in a result than in the table's metadata. | A personal table kept the flag that gives uploaded text the type `char`. | Reading a personal table clears the flag, so stored tables are corrected too. | `TapClientsTest` |
| A Parquet file with a list column and an empty row group was refused as damaged. | The library looked for a data page in it. | Empty row groups are not passed to it. | `test_arrays.py` |
| A CDS format `3I2` over 8 bytes was refused (FAIL53). | The offsets of its elements are unknown. | The field is text. | `MrtFormatTest` |

**Cost.** Text of a personal table that came from an upload is `unicodeChar`, like all other text.

**FAIL46 stays open, because it is astropy's.** `Table.read` of astropy 8.0.1 compares a whole column of variable-length arrays with `TNULL`, and raises the same `ValueError` for a file that astropy wrote.
`fits.getdata` and STILTS read the result. Without `TNULL`, a NULL would become a number. Floating point would change the type for every other client and round BIGINT, and a fixed width would change the arrays' lengths.
Of five encodings with `TNULL`, `PJ`, `QJ`, `QK` and `PJ` with `TDIM` raised that error. Only the fixed width `3J` opened, and it turned `[4]` into `[4, NULL, NULL]`.
`test_arrays.py` has the expected failure.
