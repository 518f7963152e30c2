# Verdicts on the leads and known limits of files

| lead | verdict | evidence |
| --- | --- | --- |
| Two concatenated Parquet files upload as one. | [Fixed](input32-margins-and-concatenated-files.md) | Such an upload got 400. |
| A base that declares mJy accepts a file in Jy. | [Fixed](input28-append-changes-definition.md) | `DerivedSchemaTest.comparesAppendedUnitsAsOneLoadDoes` |
| A repeated derived load keeps the rows of a base whose name was reused. | [Fixed](wrong47-reload-changed-nothing.md) | `DerivedLoadTest.refusesToRepeatALoadThatWouldGiveOtherRows` |
| `nested_column` drops units and frames. | Fixed | `NestedParquetFormat.annotateFields` copies them; see `NestedColumnTest`. |
| Parquet's `total_byte_size` is the compressed size. | Fixed | Results and new chunk files have the sum of the uncompressed sizes. `test_arrays.py` checks it; the checksums in `ResultDownloadTest` changed within the unreleased encoding version 8. |
| `F6.2` implies a decimal point. | Not changed | Skyshard and astropy both read `1250` as 1250, and Fortran as 12.5. The bytes do not show which the author meant, and a refusal would reject every `0` or `99` in such a field. |
| astropy cannot read NULL strings of a Parquet result. | astropy's bug | It raised the same `TypeError` for a file that pyarrow wrote. pyarrow reads both. |
| An own TSV result with quotes in an array of strings is refused. | Fixed | A value is decoded if that gives exactly Skyshard's text of an array, and it is no list in JSON. `ResultRoundTripTest` has 100 random results for each format. |
| An own TSV result with a backslash or tab, and a quote, in one string is refused. | No fix | pandas writes those bytes for another value. So it does for an array such as `["a,\\b"]`, which is JSON. |
| A Parquet result loses the unit and frame of a column named `" x "`. | Fixed | The VOTable reader strips names, so the FIELD matched no column. Beside `x`, the duplicate name discarded the metadata of every column. Names are now matched without their spaces, in order (`ResultRoundTripTest`). |
| Other results do not upload again. | Limits | An Arrow stream is no input format. Columns `x` and `" x "` in one result are refused as duplicates, except in Parquet. |

No reader can decide the following, because a correct file has the same bytes or rows. These verdicts are arguments, not new runs.

| ID | limit | the correct input that is equal |
| --- | --- | --- |
| N5 | An append repeats part of a file, or a file from before 0.4.0. | A table without IDs may hold equal rows. Earlier versions stored no boundaries of files. |
| N8 | A column ends in empty lines that mean NULL. | [A typed list](single-column-text.md) that ends in blank lines. |
| N9 | Hours are stated in another language, or for a column `x`. | [Degrees below 24](hours-in-prose-load-as-degrees.md), under prose that no word list covers. |
| N10 | Damage leaves a footer well-formed. | [A file that was written so](damaged-parquet-footer-omits-rows.md); a footer has no checksum. |
| INPUT10 | A column has only pairs such as `"17,3"`. | [A spreadsheet's decimal commas](input10-ambiguous-text-values.md). |
| INPUT20 | FITS is truncated between extensions; an upload has `OVERFLOW`. | [An extracted extension, and a sample](input20-declared-contents.md). |
| K23 | NULL equals empty text in FITS and in one column of CSV. | [The formats have one spelling](k23-null-and-empty-text.md) that their readers keep. |
