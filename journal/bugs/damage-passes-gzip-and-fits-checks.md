# Damaged gzip members, FITS data and spreadsheet IDs loaded without an error

**Found by** reading, as leads of an independent model-run test; each was then reproduced.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A damaged or cut header of a later gzip member lost all following rows. | The JDK ignores a malformed later header. | `StrictGzipInputStream` allows only zeros and white space after the last member. | `CsvFormatTest.readsEveryGzipMemberOrReportsTheDamage` |
| A flipped bit in a FITS table with checksums gave a wrong value. | `DATASUM` was not read. | Inspection verifies it, if `CHECKSUM` shows that it belongs to this header. | `FitsFormatTest.verifiesADataSumUnlessTheHeaderHasChangedSince` |
| `1.23457E+11` became the ID 123457000000. | Exponent notation below 2^53 counted as exact. | An error in an integer column, for the notations of spreadsheets and `%g`. R's `1e+05` still loads. | `CsvFormatTest.refusesAValueThatTheTablesTypeWouldChange` |

**Cost.** One more pass over a FITS table that has a checksum or is gzipped.

An edited file is refused too: see [INPUT11](input11-edited-fits-file-is-refused.md).
