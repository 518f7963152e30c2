# INPUT35: numbers appended to a column of NULL words were stored as text

- **Found by.** An independent model-run reading of the code, which suspected that numbers appended to an empty CSV column become text.
  They do not. That column is DOUBLE, and a Parquet column of the type `null` is INTEGER. Appended values are stored exactly, or refused with their row. Only the type can differ from one load's: 9.0 for 9.
- **Symptom.** A column with nothing but words such as `None` is VARCHAR in the base. Appended numbers, dates and Booleans then were text, and sorted as text. One load gives values and NULLs.
  The same held for a replacement of a table without a stored definition, which keeps its types.
- **Cause.** The base's files are immutable and have the words as text. Its manifest does not record that the type was a fallback, and has no minimum or maximum of text.
- **Fix.** `InheritedTextColumns` finds the undeclared VARCHAR columns in which the new files have values and no text. Workers then read those columns of the base up to the first value that is no NULL word (`NullWordCheck`, `NullWordScanner`).
  If there is none, the load is refused with its remedies. This needs no new record, so it also holds for the bases of earlier versions, and integers appended to real designations still load.
- **Cost.** Only such a load runs the extra units, one for each set of replicas. A column of real text ends each at its first page. A column that a typed format declared as text, and that has only NULL words, must be declared as VARCHAR in the entry.
  The units are part of INSPECT, so that a worker of an earlier version accepts them. It reports no column, and the load proceeds as it did in that version.
- **Tests.** `AppendTest.appendsNoNumbersAsTextToAColumnOfNullWords`, `DerivedSchemaTest.findsAColumnThatIsTextOnlyInABaseOfVersion03` and `appendsNumbersToAnEmptyColumnAsNumbers`.
