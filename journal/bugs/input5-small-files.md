# INPUT5 and related leads: small files were misread

**Found by** independent model-run tests of loads and file readers, and of clients.

| symptom | cause | fix |
| --- | --- | --- |
| `1, "NGC 224"` kept its quotes. | FastCSV's strict parser. | Its relaxed parser, which trims around quotes. |
| MRT: `η Car` became `Î· Car`; with `?=-9`, -9.5 became NULL. | STIL reads bytes, and compares the null value as a prefix. | `MrtRows` replaces STIL's reader. |
| A VOTable's `VALUES null` was ignored for floats, and through `ref`; 1e50 became Infinity; `arraysize="1"` cut `NGC 224` to `N`. | STIL's decoders. | `VoTableField` corrects these cells. |
| A first row with `no flux` replaced the header. | It matched a common column name. | Between rows of equal width, a name with a space must be a known one. |
| 1152921504606847000 was rounded in a DOUBLE column. | Trailing zeros did not count as digits. | They do in a 64-bit integer of over 15 significant digits. |
| `x;RA, deg;Dec, deg` was split at its commas. | The ranking ignored the resulting types. | The fraction of typed columns decides a tie. |
| `1.234` beside `999,5` was 1.234. | A column with both did not count as having a point. | It counts, and is an error. |
| A malformed number in a FITS ASCII table was NULL. | STIL. | `FitsAsciiFormat` restores the text. |
| An uploaded one-column `.csv` was split at spaces. | The upload's file name was dropped. | `TableFile.fileName`. |
| A comment with `,"` swallowed rows. | The quote opened a field. | A comment that spans lines is an error. |
| The Tycho ID `1234-5-1` became a TIMESTAMP. | Dates need no padding. | They do outside the years 1800 to 2199. |
| `-0` degrees lost its sign. | The column was BIGINT. | It is DOUBLE. |
| colfits, and Source Extractor's LDAC, loaded as one row. | The first table has one row. | colfits is refused, and `LDAC_IMHEAD` skipped. |
| Gaia's `null` stayed text in ECSV strings. | Astropy means text by it. | It is NULL if a numeric column of the first 100 rows has it. |

**Cost.** FastCSV calls its relaxed parser slower; not timed by itself. MRT files must be UTF-8. An unquoted field that starts with a space and
a quote, and has text after the closing quote, is now an error.

**Tests.** `CsvFormatTest`, `TableFilesTest`, `FitsFormatTest`, `VoTableFormatTest`, `ResultFormatTest.readsAnUploadByItsFileName`.
