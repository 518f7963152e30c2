# X31: rows in later FITS extensions and VOTable tables were omitted

**Found by** a model-run review of the documented promises.

**Symptom and cause.** Only the first table was read, so a mosaic's catalog with one `LDAC_OBJECTS` for each chip loaded one chip without an error.

**Fix.** A later table with the first one's column names is appended if name, types and units agree, and is an error otherwise, because it may as well be
a model or another epoch. Tables with other columns, such as `GTI`, cannot be rows of the table and are skipped, as astropy and STILTS do.

An independent model-run test found that the first version compared only the letters of `TFORM`, so a later `F20.12` or a column with `TZERO` was rounded
to the first table's REAL, and that it took all VOTable fields with only an `ID` for one column. The loaded types are now compared too, and a column without a name is identified by its `ID` or position.

**Cost.** Every FITS header is read, so a file that is truncated after its first table is an error. During a rolling upgrade, such a load can fail on a worker of the earlier version.

**Tests.** `FitsFormatTest.appendsTheExtensionsWithTheNameAndColumnsOfTheFirst`, `VoTableFormatTest.appendsTheTablesWithTheNameAndFieldsOfTheFirst`,
`FitsFormatTest.rejectsALaterExtensionWhoseColumnHasAnotherType`, `VoTableFormatTest.identifiesAFieldWithoutANameByItsId`.
`readsALaterTableOnlyIfTheFirstDeclaresItsFields` expected the omission of such a table, and now expects the error.
