# INPUT8: CSV and TSV results changed when they were uploaded again

**Found by** an independent model-run test of clients and security.

**Symptom.** `NA`, `null` and `N/A` came back as NULL. In TSV a tab came back as `\t`, and a backslash doubled.

**Cause.** The writer did not quote the reader's NULL words, and the reader did not know the writer's escapes.

**Fix.** The writer quotes those words, and a leading `#`. `TsvEscapes` decodes a quoted value whose backslashes all form escapes, if the header
is not wholly quoted. If the value also has a quote, comma or semicolon, pandas or a spreadsheet could have written it with literal
backslashes, so it is an error. Changing the escapes instead would have broken the documented format.

**Cost.** A few more quotes in results, and that error.

**Test.** `ResultFormatTest.returnsTheStringsOfAnUploadedResultUnchanged`.
