# INPUT7: valid files were refused

**Found by** an independent model-run test of loads and file readers.

| symptom | cause | fix |
| --- | --- | --- |
| Parquet with `lc.ra` before `ra`: "Column 'ra' was not requested". | Hardwood projects the first leaf of that name, at any depth. | Such a file is read with all its columns. |
| A binary VOTable with `datatype="char"` and no `arraysize`. | STIL's lenient mode assumes `*`. | Its strict mode; a TABLEDATA cell keeps its whole text. |
| An export with the column `" mag"` did not load. | The manifest's names are stripped. | `ColumnNames.find` ignores surrounding spaces if no name is exact. |

**Cost.** The keys of such a Parquet file take a whole pass.

**Tests.** `TableFilesTest.readsAParquetColumnThatANestedFieldPrecedesOrSpacesSurround`, `VoTableFormatTest.rejectsAStreamThatEndsInsideARow`.
