# INPUT3: one odd value made a numeric column text

**Found by** an independent model-run test of loads and file readers.

**Symptom.** One `12,5`, `12.05.2024` or `FALSE` among numbers, or a serial date among dates, made the column VARCHAR, so `MAX(mag)` was 9.25
instead of 58.25. One `2.1` did that to every column with decimal commas.

**Cause.** The check for malformed values ran only if a value was of no known type. Two known types widened to VARCHAR without it.

**Fix.** `MixedNotationDetector` counts the values of each notation, and reports the first of a minority by the rules for text.

**Cost.** In a file with decimal points, a column that is mostly unquoted pairs such as `1,2` is now an error, and needs quotes or a declared type.

**Test.** `CsvFormatTest.namesTheCauseOfAnUnreadableFile`.
