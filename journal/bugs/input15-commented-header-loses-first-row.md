# INPUT15: a table with a commented header lost its first row

**Found by** an independent model-run test that fuzzed the text formats.

**Symptom.** Under `# name otype`, the row `"3C 273" "radio source"` became the header.

**Cause.** Where no typed column decides, the line with more common column names is the header, and the row won a tie. Any text that ends in a word such as "source" counted as a name.

**Fix.** A row whose only common names may be values, such as `target` or `radio source`, no longer wins against a comment with a name such as `name` or `id`, nor as a quoted phrase between spaces:
the file is refused as ambiguous. A row with the NULL `""` after its first field is data. A first version let the comment win, and a second such test showed that prose then became the header.
It also showed that a leading comment turned the error "one column or two" into one column; the error now stays.

**Cost.** Such a file needs its header without `#`, or its comment removed.

**Not covered.** Without a typed column, a common name among the first values, such as `ra` in a column of parameter names, still makes that row the header. Text in a first row above numbers does too.
The same bytes are a comment above a header, so this remains a known issue, with the test `keepsAFirstRowThatResemblesAHeader`.

**Tests.** The cases with `otype`, `role` and `list` in `CsvFormatTest`.
