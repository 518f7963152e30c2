# Rows of a text table were skipped as titles, or became its header

**Found by** an independent model-run test of the clients and readers. All three lost rows without an error.

| symptom | cause | fix |
| --- | --- | --- |
| A spreadsheet's list of names with one remark in an unnamed column lost every row above the remark. | The fullest row set the width, and all narrower rows above it were titles. | If that row has no sign of a header and most later rows are narrow, the median width applies. The remark is then an error that names its line. |
| Skyshard's own result of one column, such as `bands / g;r / g;i`, became two columns named by its first value. | Any delimiter that gave several fields won, even by skipping the first line. | In a `.csv` or `.tsv` file, a single column wins unless the second line has a sign of a header, or the first has a space and the second may be one. |
| TOPCAT's `# name ra extra / Vega 279.2 g,r` was split at the comma. | White space lost every tie. | It wins if a comment names its columns and only it gives typed ones. |

**Cost.** A table of only text under a title is refused if it has no name such as `name` or `id` and at least half of the cells in most rows are empty.
In a `.csv` file with another delimiter, such a table under a title of one word, without delimiters, is one column.

**Not covered (INPUT16).** The single column is still split if the file has another extension, or if its name has a space and its first value is not repeated: the same bytes are a title above a header.

**Tests.** `CsvFormatTest.distinguishesASingleColumnFromATitleByTheExtension`, and the cases with `check`, `cloudy` and `extra`.
