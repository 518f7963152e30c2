# INPUT35 (open): an append keeps the type of a column that had no values

- **Found by.** An independent model-run reading of the code, which suspected that numbers appended to an empty CSV column become text.
- **Measured.** They do not. That column is DOUBLE, and a Parquet column of the type `null` is INTEGER. Appended values are stored exactly, or refused with their row, as `abc` and a 19-digit integer were.
  Only the type can differ from one load's: 9.0 for 9.
- **Symptom.** A column with nothing but words such as `None` is VARCHAR in the base. Appended numbers then are text, and sort as text. One load gives numbers and NULLs.
- **Cause.** The base's files are immutable and have the words as text. Its manifest does not record that the type was a fallback.
- **Why it is open.** A refusal needs that record, which existing bases lack. Refusing all numbers for VARCHAR columns would refuse ordinary designations.
- **Avoidance.** Declare the type in the base's manifest, or replace the table with all its files.
- **Tests.** `DerivedSchemaTest.appendsNumbersToAnEmptyColumnAsNumbers`, and `appendsNoNumbersAsTextToAColumnOfNullWords`, which is expected to fail.
