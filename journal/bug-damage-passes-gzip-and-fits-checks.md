# Damaged gzip members, FITS data and spreadsheet IDs loaded without an error

**Found by** reading, as leads of an independent model-run test; each was then reproduced.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A damaged or cut header of a later gzip member lost all following rows. | The JDK ignores a malformed later header. | `StrictGzipInputStream` allows only zeros and white space after the last member. | `CsvFormatTest.readsEveryGzipMemberOrReportsTheDamage` |
| A flipped bit in a FITS table with checksums gave a wrong value. | `DATASUM` was not read. | Inspection verifies it, if `CHECKSUM` shows that it belongs to this header. | `FitsFormatTest.verifiesADataSumUnlessTheHeaderHasChangedSince` |
| `1.23457E+11` became the ID 123457000000. | Exponent notation below 2^53 counted as exact. | An error in an integer column, for the notations of spreadsheets and `%g`. R's `1e+05` still loads. | `CsvFormatTest.refusesAValueThatTheTablesTypeWouldChange` |

**Cost.** One more pass over a FITS table that has a checksum or is gzipped.

**Open: an edited file is refused.** An independent model-run test found that astropy's `open`, a change of cells and `writeto` give a file that 202bcee loaded.
In astropy 8.0.1, `_update_checksum` leaves both cards as they are unless `checksum` is passed, so the header still matches `CHECKSUM`. Changing 1.5 to 1.75 gave a file
that differs from the original in one bit, so no reader can tell the edit from damage. The refusal stays, because the old bug was worse: it put wrong values into a
release unnoticed, whereas the error names both causes and the remedy, `checksum=True`. Files from `mode='update'`, which renews the checksums, and files whose header
changed, as with `Table.write`, load. The test is `KnownIssuesTest.readsAFitsTableThatWasEditedWithoutNewChecksums`.

The refusal of an edited file is the known issue INPUT11.
