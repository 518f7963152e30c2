# INPUT30: column names came from the wrong line, or were shifted

- **Found by:** an independent model-run test of the text reader.
- **Symptom:** `# name Vega`, a numbered legend or `Name,Vega` replaced the header. IDs that count from 1 were taken for R's row names. A later commented header with another order was skipped.
- **Cause:** Each time, a word such as `id` or `name` removed a reading that the file did not contradict. Later comments were never compared with the header.
- **Fix:** One known name no longer excludes other comments, or a header in a later row. Numbered comments are one reading among the others. Unquoted row names are refuted by an empty column, and are not assumed under a first name that suggests an ID.
  `OtherTables` refuses rows under [a later header](input31-concatenated-tables.md).
- **Cost:** More files are refused as ambiguous. 
- **Tests:** `AmbiguousTextTest`, and the hazardous forms of `TextTablePropertyTest`.
