# INPUT30: column names came from the wrong line, or were shifted

- **Found by:** an independent model-run test of the text reader.
- **Symptom:** `# name Vega`, a numbered legend or `Name,Vega` replaced the header. IDs that count from 1 were taken for R's row names. A later commented header with another order was skipped.
- **Cause:** Each time, a word such as `id` or `name` removed a reading that the file did not contradict. Later comments were never compared with the header.
- **Fix:** One known name no longer excludes other comments, or a header in a later row. Numbered comments are one reading among the others. Unquoted row names are refuted by an empty column, and are not assumed under a first name that suggests an ID.
  `CommentedHeaders.isOtherHeader` refuses rows under a later header that shares names with the first or has other units.
- **Cost:** More files are refused as ambiguous. A later header that shares no name with the first, and has no common one such as `ra` or `mjd`, is still taken for a comment.
- **Tests:** `AmbiguousTextTest`, and the hazardous forms of `TextTablePropertyTest`.
