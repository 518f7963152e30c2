# Audit of the documented exceptions of loading and result formats

A model-run review checked whether each allows a wrong result or a silent loss under default settings.

| ID | exception | verdict | reason or run |
| --- | --- | --- | --- |
| X17 | Releases of 0.1.0 keep misread FITS and Hive values. | Physical limit | The values were never stored. The changelog says what to load again. |
| X27 | CSV and TSV show `MAXREC` truncation only in a header. | Format's limit | There is no default `MAXREC`, so the caller asked for it; the command prints a warning. A marker would be read as a row. |
| X27 | NULL and empty text are equal in a result of one column. | Format's limit | [K23](k23-null-and-empty-text.md). |
| X27 | An upload skips a row of only NULLs of an own CSV or TSV result. | Format's limit | Reproduced. `,,` is also the empty row of a spreadsheet, which must be skipped. Writing `""` would turn NULL into empty text for programs that follow the docs. No value is lost, and the default format keeps the row. |
| X28 | FITS: NULL text, 68 characters, 999 columns, 32 KiB. | Format's limit | The first two are the standard's cells and cards; exceeding the others is an error. |
| X28 | TABLEDATA replaces control characters. | Format's limit | XML 1.0 cannot hold them, even escaped. The default BINARY2 does. |
| X28 | Types of FITS and VOTable parts differ. | Format's limit | Neither has a 38-digit integer, and FITS needs a width. Each part holds its exact values. Parts are Parquet by default. |
| X30 | `ra` is stored in [0, 360); NaN, `NA` and `null` are NULL. | Deliberate | The position is the same; the dialect has no NaN; R and pandas read these words alike, and quotes keep them. |
| X30 | Arrays become text, times microseconds, fractional decimals DOUBLE. | Deliberate | The dialect has no array, nanosecond or fixed-point type. Arrays keep every element, and `type: VARCHAR` every digit. A number whose integer digits would change is an error. |
| X31 | Later FITS and VOTable tables are omitted. | **Bug, [fixed](later-tables-are-omitted.md)** | Two extensions of two rows gave two rows. |
| X31 | Names that start with `.` or `_` are skipped. | Deliberate | They are the metadata and unfinished output of Spark, HATS and editors. A path or pattern that names them loads them. |
| X31 | Comments and titles are skipped. | Deliberate | A comment that may be a row is an error ([INPUT9](input9-rows-lost-silently.md)). Units in a comment were lost: [fixed](commented-units-are-ignored.md). |
| X31 | A list of words without a header loses its first row (K3). | Open; no fix is possible | `Nova`, `Quasar`, `Pulsar` and `Kind`, `Quasar`, `Pulsar` differ only in what a word means. The word remains as the column's name. |
| X32 | A serial date stays a number. | Deliberate | 45322 is also an MJD. The value is kept, and declaring TIMESTAMP is an error. |
| X32 | Integers with over 10% text are VARCHAR. | Deliberate | These are designations such as `61A`. Every value is kept as written. |
| X34 | A value-added catalog needs every worker; unknown parents and parent rows take memory. | Limit, with an error | None stages a release with missing rows. Large Parquet pages are K13, in [INPUT6](input6-known-reader-bugs.md). |
