# INPUT22: FITS ASCII tables gave wrong numbers

**Symptom.** A blank integer under `TNULL = ' '` was 0. Fields of up to 7 characters became REAL: 187.123 was 187.1230010986328, and 1.2E+45 infinite.

**Cause.** STIL parsed the cells, and only its NULLs were corrected, from a second stream of the file.

**Fix.** `FitsAsciiField` parses every cell, from one stream. Real fields are DOUBLE, so extensions whose real fields differ only in width are now
appended; the test of conflicting types uses integer widths instead. Where the standard (FITS 4.0, 7.2.5) and astropy differ:

| field | standard | astropy | Skyshard |
| --- | --- | --- | --- |
| integer equal to `TNULL` | undefined | 0 | NULL |
| blank integer without `TNULL` | 0 | 0 | 0, as before |
| blank real without `TNULL` | 0 | NaN | NULL, as before |
| `12345` in `F9.3` | 12.345 | 12345 | 12.345, as before |
| text with leading spaces | kept | kept | removed, as before |

**Tests.** `FitsFormatTest.readsAsciiCell`, `rejectsAsciiCell`.
