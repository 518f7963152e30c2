# INPUT10: three rare forms of text values changed silently

**Found by** an independent model-run test of the fixes to the file readers.

| file and result | cause | fix |
| --- | --- | --- |
| In a TSV with unquoted names, `"\tau Cet"` got a tab. | The fix of INPUT8 decoded the escapes of Skyshard's own TSV. | Nothing is decoded in a file that quotes as Skyshard does not, nor in a TeX command. `"D:\raw"` without other evidence is an error. |
| A lone `"` after a space in two rows merged them. | The fix of INPUT5 let a quote after a space open a field. | `DittoMarkReader` passes it on as a value if it is a whole field and nothing on its line closes it. |
| `"1,2"`, `"3,4"` and `5` became 1.2, 3.4 and 5.0. | A spreadsheet with decimal commas writes the same bytes. | An error if every such number of the file could be an ascending list (`IntegerListDetector`). TSV results quote such strings, so they stay text beside decimal points. |

Years among dates, which INPUT3's fix refused, are text again. The same test found that an MRT explanation could add a column and that `(Msun)` was no unit; both are fixed.

**Cost.** Reading a CSV file of 3 million rows took about a fifth more processor time (4.5 to 5.3 s against 4.0 to 4.4 s, on a busy machine). A very short file with decimal commas can be refused. An own TSV value that starts with a tab and `au` is read as TeX.
A column of only pairs that do not look like references, such as `"17,3"`, is still read as numbers.

**Tests.** `CsvFormatTest`, `ResultFormatTest.quotesAListThatResemblesANumberInTsv`. The known-issue test that expected text for the third file now expects the error, since its bytes are ambiguous.
