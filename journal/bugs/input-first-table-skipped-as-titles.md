# A short table above another one was skipped as titles

- **Found by:** an independent model-run test of the text reader.
- **Symptom:** Two concatenated text tables loaded as the second alone, without a message, if the first was short.
- **Cause:** A header with one known name could be a certain title, with up to 50 rows under it. Aligned text could start at any of its first lines. Nothing checked the skipped lines.
- **Fix:** A row with a known name is a certain title only if it is prose. `SkippedTitles` refuses a reading whose skipped lines have a row under the same names, or three consecutive rows that are mostly numbers.
- **Cost:** `Name,Vega` directly above `ra,dec` is ambiguous, and a preamble with three numeric lines needs `skip_lines`. `OtherTables` has [replaced that class](input31-concatenated-tables.md).
- **Tests:** `ConcatenatedTextTest`.
