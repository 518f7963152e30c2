# INPUT15: a table with a commented header lost its first row

**Found by** an independent model-run test that fuzzed the text formats.

**Symptom.** Under `# name otype`, the row `"3C 273" "radio source"` became the header.

**Cause.** Where no typed column decides, the line with more common column names is the header, and the row won a tie. Any text that ends in a word such as "source" counted as a name.

**Fix.** A phrase counts only if it ends in "name" or "id" or is a known name of two words, and no word counts that its column also has as a value. `object`, `target` or `source` alone no longer makes
the row the header: the file is then refused as ambiguous.

**Cost.** A table of only text, with such a header and above it a comment of one word for each column, must lose that comment.

**Tests.** The cases with `otype`, `role` and `# target list` in `CsvFormatTest`.
