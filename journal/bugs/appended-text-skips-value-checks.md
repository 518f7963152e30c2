# Appended text was rounded, or lost leading zeros

- **Found by:** an independent model-run test of derived releases.
- **Symptom:** An appended CSV file stored 60000.123456 in a REAL column, `007` as 7, and the parent ID `61.0` as an orphan. After an export and a reload, any DOUBLE was rounded to REAL.
- **Cause:** Appended text was converted as if the manifest had declared the base's types. An export declares every type.
- **Fix:** Inspection reports the narrowest type that holds each column's values, and `AppendedFileChecker` refuses those three conversions. A definition that declares every type and UCD, as an export's does, waives no check.
- **Cost:** Such an append must declare the type in its own entry.
- **Tests:** `DerivedSchemaTest.refusesAppendedTextThatTheBaseTypeWouldChange` and `roundsAppendedValuesOnlyForATypeThatNoExportDeclared`.
- **Lists:** The elements of text that was appended to a `REAL[]` column were still rounded. Inspection now reports `DOUBLE[]` for such a list, which the same check refuses.
