# Parquet: row groups out of file order, VARIANT and infinite timestamps

Found by reading the code against the format, and reproduced on 295433e3.

| input | before | fix |
| --- | --- | --- |
| Three row groups of up to 33 MB, listed in reverse | With unequal sizes: "expected 904 rows from row 1 but read 2048; the file is damaged". With equal sizes the count and sum were right. | A split ends only at an offset that separates all earlier row groups from all later ones. Ranges of row group indexes would keep such a file parallel, but change the meaning of a split. |
| `42::VARIANT` from DuckDB | Three columns of the encoding: `x.metadata`, `x.value` and `x.typed_value`. | An error that names the column and the cast. There is no such SQL type. |
| `'infinity'::TIMESTAMP_NS` from DuckDB | 2262-04-11 23:47:16.854775 | An error with row and column, or the text `infinity` in a VARCHAR column. It depends on the writer's name, because pandas' `Timestamp.max` has the same bits. |

**Tests.** `ParquetFormatTest`.
