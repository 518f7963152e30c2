# INPUT31: concatenated text tables loaded as one, or as the second alone

- **Found by:** independent model-run tests of the text reader, and then a corpus of files from pandas, NumPy, astropy, DuckDB, R and STILTS, in which 30% were two concatenated tables.
- **Symptom:** Rows loaded under the names of another table, a header became a row, or a short first table was skipped. `1.5, 2.5` under `# ra dec` became the text `1.5,`.
- **Cause:** A later header counted only if it had a common name or shared one, and skipped lines only if three were numbers.
- **Fix:** `OtherTables` refuses a reading if a line may be another header, and chooses none. The list of common names is gone, and so is the rule that numbered comments confirm a header.
  White space is no delimiter if it would cut a name between tabs, or leave a comma on each value.
- **Cost:** A comment among the rows with a word for each column is refused if spaces separate the columns or the header is a comment: `# bad mag` and `# time mag` have the same form. So are two titles such as `Observer,Smith` and `Telescope,Keck`.
  The errors give options that load such files. `# bad mag` under `mjd,mag`, and a row `B,A,C` with `header=false`, load again (FAIL53).
- **Tests:** `ConcatenatedTextTest`, `AmbiguousTextTest`, and the form `OTHER_TABLE` of `TextTablePropertyTest`.

## Size
The aim was a reader no larger than that of 0.4.0, by deleting guesses. It was missed: `csv/` and `CsvFormat` had 3,443 lines in 0.4.0, 3,744 before this fix, and have 3,884.
The eight largest guesses were disabled in turn, against 554 tests and 8,000 files of real writers. Each is needed by a test, and together they have about 300 lines. None was deleted.

| disabled | failed tests | correctly read files, of 6,101 |
| --- | --- | --- |
| `SingleColumnRules` | 56 | 5,659 |
| `isCertainTitle` | 4 | 6,002 |
| `isCertainComment` | 5 | 6,059 |
| `excludesComment`, `joinWords`, `takesPrecedence` | 3, 2, 3 | 6,100 each |
| `findRightAlignedSpans` | 7 | 6,101 |
| `isInsideTable` | 1 | 6,103 |
