# Text of one column lost NULL rows, and titles became names (INPUT27)

**What programs write** for a NULL in a table of one column. Each was run, except Excel.

| spelling | writers |
| --- | --- |
| an empty line | CSV of STILTS, DuckDB, psql, SQLite, and R with `na=""` |
| `""` | pandas, astropy's delimited formats, STILTS's ASCII |
| spaces as wide as the rule | astropy's `fixed_width_two_line` and `rst` |

The first and third were skipped. The third is now a row. The first has the bytes of a typed list with an empty row.

| option for an empty line | result |
| --- | --- |
| Always NULL, or NULL in `.csv` files. | Not built: a typed or spreadsheet list would gain rows. |
| An error wherever it is. | Not built: it refuses every typed list that ends in a blank line. |
| An error above a value; `empty_lines` selects the reading. | Chosen. If a file's only NULLs are its last rows, it needs `empty_lines=keep`. |

**Other causes,** found with tables of 1 to 5 rows and 1 to 3 columns that pandas, DuckDB and astropy wrote, some under a title:

| cause | correction |
| --- | --- |
| Only a capitalized word could start a title, so `APOGEE` or `SDSS quasars` became the name, and the name a value or unit. | Such a line gives a second reading. It excludes none, because it may be a header. |
| `[Fe/H]` had the form of a unit, and `(B-V),mag` that of a row of units. | They are possible names. |
| `count my note` above ` 5579  3C 273` was split at every space. | Lines of equal length are also cut where a word ends in each. Preferring that cut always misread 3 of 100,000 generated files (`obj name` above `Barnard's star`), so the cut with fewer columns is used. |

Four seeds of 5,000 files guided the corrections. On its first run, the last gave:

| | right | refused | misread |
| --- | --- | --- | --- |
| before | 4,359 | 254 | 387 |
| after | 4,547 | 451, of which 83 for an empty line | 2, of which one was then corrected |

No file that was right before is refused. Every new seed showed a rare new misread, so others probably remain.
The property test no longer counts a file as ordinary if it has an empty line above a value of its one column.

**Identical bytes.** These keep the ordinary reading:
- R's unquoted `write.table` of row names and a column `g mag` equals astropy's `ascii.basic` of the columns `g` and `mag`.
- The title `Targets` above a column of words equals astropy's column `Targets`.
- pandas' `to_string` of two adjacent text columns without padding, `host remark` above `Vega 47 Tuc`, equals that of one column.

**What failed.** The reader grew again; no rule was removed.
