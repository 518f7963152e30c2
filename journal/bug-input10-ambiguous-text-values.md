# INPUT10: three rare forms of text values change silently (open)

**Found by** an independent model-run test of the fixes to the file readers.

| file | result | cause |
| --- | --- | --- |
| TSV with unquoted names and the quoted value `"\tau Cet"` | a tab in the value | The fix of INPUT8. The same bytes are Skyshard's own TSV for a value with a tab. |
| CSV with a lone `"` after a space in two rows | the rows merge | The fix of INPUT5. A quote after a space opens a field, as in `1, "NGC 224"`. |
| `"1,2"`, `"3,4"` and `5` in one column | 1.2, 3.4 and 5.0, or an error beside a column with decimal points | They are taken for decimal commas, also in 202bcee. |

The first two fixes stay, since the files that they correct are more common. A remedy for the second is to refuse a field that both follows a space and spans
lines, which FastCSV's callback does not reveal. The same test found that an MRT explanation could add a column and that `(Msun)` was no unit; both are fixed.

**Tests.** Three cases of `KnownIssuesTest` are expected to fail.
