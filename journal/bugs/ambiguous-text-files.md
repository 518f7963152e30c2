# K2, K3, K5 and INPUT15: two tables with the same bytes

**Found by** independent model-run tests of the text readers. In each row, astropy 8.0 wrote the same bytes for both tables (`/` is a line break), except for K5's document.
No reader can load both, and refusing the bytes would refuse the ordinary table on the right.

| ID | bytes | misread | read correctly |
| --- | --- | --- | --- |
| K2 | `star type / red giant` | One column, `csv` | Two columns, `basic` |
| K3 | `Vega / Deneb` | Two rows, `no_header` | A column named `Vega`, `csv` |
| K5 | `\starttable / \stoptable` | A ConTeXt document | A column named `\starttable`, `csv`. Any lines are such a column, so known markup is refused by a list. |
| INPUT15 | `# parameter meaning / ra position / mag brightness` | `commented_header` | Columns `ra` and `position` under a comment, `basic` |
| INPUT15 | `one two / --- --- / abc def` | A first row of `---`, `basic` | `fixed_width_two_line` |
| K5 | `x / - / a` | `fixed_width_two_line` of width 1 | A first value `-`, `basic` |
| K5 | `a⇥b / S⇥S / x⇥y` | `rdb` of only text, unless it is named `.rdb` | A first row of `S`, `tab` |

`kind id / King 2 / Berkeley 17` is likewise two columns in `basic` and one in `csv`. Commit 202bcee read two, and so split lists such as `planet name / Kepler-22 b` without notice.
It is now an error that says how to select either reading. A comparison with 202bcee on 700 random tables in 41 layouts found no other kind of file that it read correctly and that is now refused, apart from [a comment with a quoted phrase](aligned-text-tables-are-misread.md).

**Resolution.** Such files are now [errors that name both readings](../text-readings.md), tested in `TextReadOptionsTest`.
