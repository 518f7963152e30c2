# Aligned and bordered text tables were misread

**Found by** an independent model-run test of the readers, and then by a run of every ASCII writer of astropy, and pandas' `to_string` and `to_markdown`, on 700 random tables.

| symptom | cause | fix |
| --- | --- | --- |
| `fixed_width` and Markdown gained an empty `col1`. A Markdown table of an index and one column was named by its rule. | The left border counted as a delimiter. | `BORDERED_PIPE` replaces `PIPE` if every sampled line starts and ends with a pipe. |
| `fixed_width_two_line`, `pformat` and `to_string` gave one column of whole lines if a name or value had a space, or a wrong pairing such as the index under `id` and `id` under `g` for `id  g mag`. | Only the number of words was compared. | `AlignedColumns` finds the columns from the padding, and the file is refused if the words contradict them. |
| Padded names above one unbroken rule gave one column. | The rule counted as a row with too few fields. | It does not. |
| The rule above a column of only `--` became a row. | Astropy's NULL counted as a sign. | It does not. |
| Under `# host "obs date"`, a table of only text lost its first row. | A name with a space marked the comment as prose. | A quoted name does not, so the file is refused as ambiguous. |

A second such test found that the first version took empty outer columns under a commented header for borders, and refused unpadded rows under a rule.
It also found that Markdown's rules `|--|--|` and `|:-|-:|`, and the rule above a column of signs, loaded as rows. All are corrected.

**Cost.** An aligned table with spaces in its cells must be saved in another format. `# Catalog "Bright stars"` above two text columns is now as ambiguous as `# Catalog stars`. Bordered tables have no `col1`, and their index is `col1` instead of `col2`.

**Not changed.** A bordered table under a title keeps its `col1`. The rule `--` of `fixed_width_two_line` is a row of NULLs if every column has width 2. QDP's first name keeps its `!`. MRT cuts a label at a space, which the format forbids. INPUT17 remains: an aligned table of only text under a title can load as one column, and a left-aligned table, or one of one row, is paired wrongly if every line has the same number of words.
The other remaining cases are [ambiguous](ambiguous-text-files.md).

**Test.** `CsvFormatTest`: the cases with `|`, and those that expect "aligned by spaces".
