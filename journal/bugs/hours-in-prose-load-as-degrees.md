# Hours in prose, values that resemble a rule, and R's integers

**Found by** reading, as leads of independent model-run tests of the file readers; each was then reproduced.

| symptom | cause | fix | test in `CsvFormatTest` |
| --- | --- | --- | --- |
| Under `# RA in hours`, or the name `RA (h)`, hours loaded as degrees. | Only rows of units were read. | `DescribedUnits` gives hours or radians to the nearest subject of their sentence, so that the load is refused as for other formats. A quantity (`two hours`) is no unit, and one value beyond the full circle refutes the statement. | `readsHoursAndRadiansFromProseAndColumnNames` |
| A first value `-+-` was dropped. So was any first value of a single text column whose second was `---`. | They were taken for a rule, and for a unit above one. | A `+` in a rule stands for a delimiter, so a complete row with one is data. So is a row before mostly other symbols, and a word that is no unit above exactly `---` in a single text column. | `keepsLeadingValuesThatResembleARule` |
| R's exact ID `1.2345e+10` was refused. | C's `%g` gives that text for 12345012345 too. | `AbbreviatedIntegers` accepts the notation where it is the shorter one, and another value of the split with at least that length has all its digits, which `%g` never writes. | `readsAnAbbreviatedIntegerIfAnotherOfItsLengthHasAllDigits` |

A second such test found that the first fix refused degrees under `h = 0.7`, `h^-1 Mpc`, `rad=0.5` or another angle's radians. Now `h` and `rad` must end a clause, a more specific statement of degrees wins,
a value that refutes radians does so for both coordinates, and other columns get no unit where one is named like `ra`. Its fuzzer also lost rows such as `---,`: a rule now underlines every name, has no quotes, and does not recur in a single column.

A third found that degrees also won a tie, and that `rad (J2000)` or a line's end ended no clause. A tie now refuses the load, unless a value refutes the unit.

**Cost.** A comment about an earlier state, such as "RA was given in hours and is converted here", needs `unit: deg` if no value exceeds 24.

**Not covered.** Prose in another language, or about "right ascension" where the column has a name such as `x`. A first row that has `---` in every column is still a rule.
Without a complete value of its length, `1.2345e+10` is still refused: R and `%g` then write the same bytes.
