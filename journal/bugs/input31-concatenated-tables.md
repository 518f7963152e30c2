# INPUT31: concatenated text tables loaded as one, or as the second alone

- **Found by:** independent model-run tests of the text reader, and then a corpus of files from pandas, NumPy, astropy, DuckDB, R and STILTS, in which 30% were two concatenated tables.
- **Symptom:** Rows loaded under the names of another table, a header became a row, or a short first table was skipped. `1.5, 2.5` under `# ra dec` became the text `1.5,`.
- **Cause:** A later header counted only if it had a common name or shared one, and skipped lines only if three were numbers.
- **Fix:** `OtherTables` refuses a reading if a line may be another header, and chooses none. The list of common names is gone, and so is the rule that numbered comments confirm a header.
  White space is no delimiter if it would cut a name between tabs, or leave a comma on each value.
- **Cost:** A comment among the rows with a word for each column is refused if spaces separate the columns or the header is a comment: `# bad mag` and `# time mag` have the same form. So are two titles such as `Observer,Smith` and `Telescope,Keck`.
  The errors give options that load such files. `# bad mag` under `mjd,mag`, and a row `B,A,C` with `header=false`, load again (FAIL53).
- **Tests:** `ConcatenatedTextTest`, `AmbiguousTextTest`, and the form `OTHER_TABLE` of `TextTablePropertyTest`.
- **Regression:** A later independent model-run test found that a repeated header excused every comment under it, so a table without rows hid the next table's `# id dec ra`.
  Such a comment is now excused only if the first header also has a comment under it, and it has at most one of the header's names and one known name.

## Size
The aim was a reader no larger than that of 0.4.0, by deleting guesses. It was missed: `csv/` and `CsvFormat` had 3,443 lines in 0.4.0, 3,744 before this fix, and have 3,884.
The eight largest guesses were disabled in turn, against 554 tests and 8,000 files of real writers. Each is needed by a test, and together they have about 300 lines. None was deleted.

| disabled | failed tests | correctly read files, of 6,101 |
| --- | --- | --- |
| `SingleColumnRules` | 56 | 5,659 |
| `isCertainTitle` | 4 | 6,002 |
| `isCertainComment` | 5 | 6,059 |
| `excludesComment`, `joinWords`, `takesPrecedence` | 3, 2, 3 | 6,100 each |
| `findRightAlignedSpans` | 7 | 6,101 |
| `isInsideTable` | 1 | 6,103 |

## Results
Three seeds were run once, after the last change of the reader. Half of the generated files are hazardous forms, of which most have no single reading.

| 300,000 generated files | right | refused | ordinary files among those | misread |
| --- | --- | --- | --- | --- |
| 0.3.0 | 160,326 | 117,705 | 20,847 | 21,969 |
| 0.4.0 | 187,407 | 45,641 | 1 | 66,952 |
| now | 208,245 | 91,754 | 1 | 1 |

| 15,000 files of real writers | right | refused | of those, unedited single tables | misread |
| --- | --- | --- | --- | --- |
| 0.3.0 | 9,000 | 4,570 | 1,427 | 1,430 |
| 0.4.0 | 11,202 | 1,819 | 99 | 1,979 |
| now | 11,358 | 3,577 | 99 | 65 |

No file that 0.3.0 or 0.4.0 read correctly is misread. Of those that 0.4.0 read correctly, 82 are refused; the 19 that were inspected have `# Filter V` beside two commented names.

**Misread after the first fix.**
- 61 files are two different tables in one file. In those of the earlier seeds, most had a later header of unknown words and at most one column of numbers, which are also the bytes of one table with a column of text.
  Others had a narrower table after one in reStructuredText, or a first table of only words under a commented header.
- Two are concatenated outputs of pandas' `to_string`, and one is R's unquoted row names, each with the name `g mag`, which is split.
- One is a column of decimal commas with a repeated header, which is split at the commas.
- The generated one is left-aligned text with equally many words in each row, whose header has fewer and is skipped as a title.

## Second fix
The misread files were sorted by one test: a script wrote the cells that were read as one table, with pandas, NumPy and astropy, and compared the bytes. Forms without such a twin are now refused.

| form | what contradicted the reading |
| --- | --- |
| A table after one in reStructuredText, or in other padded text | The lines change their length at a row of words, or two borders precede it. `OtherTables.checkAlignment` reads a padded file once more. |
| `g mag` above pandas' index, in two tables of different widths | The first name starts right of the first column. |
| The first row taken for the header, between two commented headers | A second comment of names follows. |
| `id,2020,2019` as a second header | The first name recurs beside numbers. |
| A header directly under another | It has the same names in another order. |
| Several columns read as one | The name consists of numbers, or other lines quote a value for its space. |

Six rules that chose a reading were narrowed, so that both readings remain: a comment is not certain above pandas' index or if it states a band, a comment is no title, one word is no row of units for several columns,
a typed column does not outweigh an aligned header, and white space does not split a name above R's row names in a `.tsv` file.

**FAIL53, a regression of the first fix.** `# high dec targets below` among the rows of four columns was refused.
- Under a row of names, a comment is again a comment, unless it has two of those names, `ra` and `dec`, or their delimiter other than a space.
- Under a commented header, it is a comment if it has a word that names do not have, such as `below` or `second`. `# cloudy sky` under `# mjd mag` stays refused, because NumPy writes that for a second table.
- The 82 refused files were another form: `# Filter V` beside `# id mag`. A band beside a known name is no header. This is the one new rule that excludes a reading.

Three new seeds were run after the reader's last change but one. An earlier three had shown a new refusal of a first row with `star` twice under a column `star`, and three forms of misreads, which were fixed.

| 300,000 generated files | right | refused | ordinary files among those | misread |
| --- | --- | --- | --- | --- |
| 0.4.0 | 187,361 | 45,681 | 1 | 66,958 |
| first fix | 208,273 | 91,727 | 1 | 0 |
| second fix | 208,346 | 91,654 | 1 | 0 |

| 15,000 files of real writers | right | refused | of those, unedited single tables | misread |
| --- | --- | --- | --- | --- |
| 0.4.0 | 11,194 | 1,878 | 125 | 1,928 |
| first fix | 11,335 | 3,596 | 125 | 69 |
| second fix | 11,335 | 3,636 | 125 | 29 |

No file that 0.4.0 read correctly is refused or misread. One of the 29, a table of one row in reStructuredText, led to the last change, and is now refused.
**The other 28 have no fix:** each has exactly the bytes of one table, and loads as that table, with every line as a row. A slash is a line break.

| bytes | two tables | one table |
| --- | --- | --- |
| `Object/3C 273/Mira/M31/kind/A0V` | `to_csv` of the columns `Object` and `kind` | `to_csv` of `Object` with five values |
| `kind/A0V/count/9/69155` | the columns `kind` and `count` | `kind` with the text `A0V`, `count`, `9` and `69155` |
| `u v w/1 2 3/# p q s/4 5 6` | astropy's basic format, then NumPy's | astropy's basic format with a comment |
| `# id ra dec/# x y z/1 2 3` | an empty table, then another | a header with a comment under it |

The last two forms are not in the corpus. The first of them is refused again since the third fix.

**The reader grew to about 4,100 lines.** Four more rules were disabled in turn. Three failed tests, and without `isOnlyLastLine` four of 100,000 correctly read files were refused. None was deleted.

## Third fix
An independent model-run test of 11,926 generated files found regressions of the second fix, and two older misreads.

| file | fault | now |
| --- | --- | --- |
| `# name Vega` above `# filter m` | A band was never a header, so the columns were `name` and `Vega`. | The rule is deleted. `# Filter V` beside `# id mag` is ambiguous again. |
| `# mjd flux sigma` among the rows of `mjd mag err`, or `# new old ratio` under a commented header | Two tables loaded as one. | Where spaces separate the columns, only a remark is a comment, and `new` is no sign of one. `# cloudy sky` under `mjd mag` is refused again (FAIL53). |
| Aligned rows with trimmed lines, blank cells or dates; a header as long as the title above it | One table was refused as two. | Such rows are no header, and a title needs a row under it or a border of its length to be a table. |
| Concatenated `pprint` tables of one narrow column | The second `---` became a NULL. | A rule of any length is skipped directly under a repeated header. |
| `# name   sptype` above fixed-width rows of words | The first row became the header. | It is refused as ambiguous. |

Against the reader before the second fix, no file of that corpus is newly misread, and 15 that it read correctly are refused.
Ten have two adjacent rows of words that were edited to another length, and five are rows of words under an aligned comment.

## Fourth fix
A new generator wrote files with pandas, NumPy, astropy and STILTS, and in the forms of R and Excel. About 70% got a title, a comment or a second table.

| file | fault | now |
| --- | --- | --- |
| `flag` above a right-aligned `-` | The value was skipped as a rule. | Hyphens that are indented more than another line of their length are a value. |
| `# photometry` above a `.csv` file of only words, or above an aligned commented header | The file was one column of that name. | It is refused. |
| `bright stars` or `Gaia DR3 sample` above `# count name` or `# x` | The title was the header. | The comment is a second reading if it has a known name, or the line above it is a caption. |
| Concatenated aligned tables with the name `g mag` | The repeated header counted as values, so the name was split, and pandas' index became `g`. | Repetitions are ignored when the columns are found. |

One seed was run after the last change:

| 19,516 files | right | refused | of those, unedited single tables | misread |
| --- | --- | --- | --- | --- |
| 0.4.0 | 15,614 | 2,502 | 233 | 1,400 |
| third fix | 15,647 | 3,395 | 244 | 474 |
| fourth fix | 15,668 | 3,468 | 242 | 380 |

**Cost.** The reader grew by about 30 lines. Of 68,000 files of earlier seeds, two that were right are refused, both with commas in every value.
Three that were refused because of a first value `-` now load under their title, as the first row below describes. 50,000 files of `TextTableGenerator` are read as before.

**Still open (INPUT31).** For 214 of the 380, `to_csv` of the cells that were read gives the file's lines, and for 43 more it gives all but the comments and blank lines. No reader can tell these apart:

| bytes | intended | the other table |
| --- | --- | --- |
| `photometry/band/g/r` | a title above the column `band` | `to_csv` of the column `photometry` |
| `count ra/5485 107.483/visit/1/2` | two tables | `to_csv` of the text column `count ra` |
| `time flux/# first night/1.5 2.5` | a title above NumPy's header | a header with a comment under it |

The other 123 failed that test, and were only sampled. Many are the first two forms with quotes or padding. Others are NumPy's unquoted values that contain the delimiter,
and aligned names such as `host galaxy` under a `#`, above values that all have a space. A rule for those would have to choose a reading.
`ConcatenatedTextTest.skipsATitleAboveOneColumnOfWords` is expected to fail.

**Still refused (FAIL53).** `# cloudy sky` among the rows of two columns, and two adjacent rows of words with another length, have the bytes of two tables from NumPy and pandas. Each has a test that is expected to fail.
So does `# My catalog` above `# z` have two possible headers, since a name may have a space.
