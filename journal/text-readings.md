# Text tables: agreement instead of ranking

**Problem.** The reader scored one header for each delimiter and took the best, so a file with two valid readings was misread without an error, and each patch
moved the fault to other files (K2, K3, K5, INPUT15 to INPUT18, INPUT21; see [the bytes that two tables share](bugs/ambiguous-text-files.md)).

**Design.** `Dialects` and `HeaderFinder` list every consistent pair of a delimiter and a header. `ExclusionRules` removes a reading only where another shows that
its delimiter is part of the values. If the remaining readings give different tables, the error lists them with their options. A missing rule therefore causes
an error; under ranking it caused a misread. Fixed-width tables and R's `write.table` are dialects now, because a layout that has no reading is misread by another.
Units from names and prose end in `?`, so that no conversion can use them.

## Options
| option | result |
| --- | --- |
| Field counts alone decide consistency. | Not built: all lines are also one column, and every header may be a title, so every file would be ambiguous. |
| An extension fixes the delimiter. | Not built: Excel and R write semicolons to `.csv`. It decides only between its own delimiter and others. |
| `id`, `name`, `ra` or `dec` in a later row proves that it is the header. | Built and removed: `param,value / name,foo / ra,1.5` lost its header. It now needs two typed columns, or a caption above it. |
| A row with a unit is a row of units. | Built and narrowed: under a title, the name `mag` became the title's unit. |
| Search all prose for each column's name. | 18.6 s for 3,000 columns under 3,000 comments. Searching only sentences with a unit takes 2.4 s, against 2.2 s before, with the JVM's start. |

## Results
Random tables of 1 to 6 columns were written by astropy (10 formats), pandas (8), R (5) and, for 60 tables, STILTS (2). Values had spaces, quotes and every delimiter.
Some files got a title as well. These files also guided the rules.

| | files | right | refused | misread |
| --- | --- | --- | --- | --- |
| ranking, as written | 10,862 | 8,450 | 2,301 | 111 |
| agreement, as written | 10,862 | 10,724 | 136 | 2 |
| ranking, with a title | 2,094 | 1,134 | 479 | 481 |
| agreement, with a title | 2,094 | 1,983 | 100 | 11 |

Most refusals were astropy's `fixed_width` with an unquoted `|` in a value, and `commented_header` without numbers or with a second comment of as many words.

`TextTablePropertyTest` imitates 23 layouts. Its first run misread 63 of 20,000 files and refused 317 ordinary ones. Later runs of 100,000
unseen seeds misread 4, 2 (in 200,000), 4, 0 and 1. Each of those was corrected, so unseen seeds probably still give about one. About 94.8% of the files load without options,
4.5% with options that the error suggests, and 0.7% are refused without a suggestion that works.

## A second corpus
Other names, values and titles were written by astropy, pandas, R and STILTS, and in imitations of Excel, VizieR, SIMBAD and SkyServer. A third had no file name.
The first 8,097 files gave 198 misreads and 311 refusals:

| cause | correction |
| --- | --- |
| SIMBAD's header starts with `#`, VizieR's ASCII wraps its names, and both may end in a rule. | `KnownLayouts` reads them as themselves. Rules under a header's rule are skipped. |
| TOPCAT's `\#` was kept, and so was every escape in a file of one column. | Its padding identifies the format. |
| A title such as `Night 3, Keck` has a field for each column. | A header is spaced like its rows, so this is ambiguous. |
| SkyServer's `#Table1` was a possible header, and `#Table2` was appended to the first table. | The first is ignored, and the second is an error. |
| pandas' first NULL between single spaces follows the sample. | If the sample has only single spaces, each row is split in the way that gives a field for each column. |

Two seeds guided the corrections. A third was run once:

| 7,996 unseen files | right | refused | misread |
| --- | --- | --- | --- |
| ranking | 6,074 | 1,722 | 200 |
| agreement | 7,899 | 93 | 4 |

The property test's 100,000 seeds from 77,000,000, also run once, gave no misread and no refusal of an ordinary file; 5,024 other files were refused.

## Known limits
Four kinds of file were still misread; see [text of one column](bugs/single-column-text.md).

## What failed
The reader was meant to shrink by half, and grew from 2,264 to about 3,100 lines. The ranking itself was a small part. Most code decides which readings are
implausible enough to drop, and that is needed for as long as files with titles load without options.

Each of 858 conditions was disabled in turn against 41,000 files and the unit tests (at most 2,500 affected files each). Many changed no result alone, and about 60 were removed.
Most had to return: together they misread 4 of 100,000 further seeds, and a file written by hand for a removed guard was usually misread, as
`"Targets"` above a quoted CSV of two columns was. A corpus that does not need a condition is therefore weak evidence. Those files are now tests.

Five tests in place of `SingleColumnRules` (underline, quotes or a delimiter in the name, no header, measurements, extension) saved about 80 lines. They refused 113 more of the 41,000 files
and 14 unit tests' files, such as `spectral type` above `G2 V`, and misread pandas' `sep=' '` in a `.csv`. They were not kept.
