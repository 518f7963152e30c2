# A commented row of units let radians load as degrees

**Found by** an independent model-run test of the fixes to the file readers.

**Symptom.** `# id ra dec`, `# - rad rad` loaded without the error that other formats give. `# positions in deg` was refused for the unit `in`.

**Cause.** Bare `rad` and `hour` were no known units, a comment with several hyphens counted as data, and one under an uncommented header was never read.

**Fix.** `UnitComments` reads the comment under the names, also after `units:` or with blanks for columns without a unit, and ignores prose. `(J2000)` is no unit.

A second such test found faults on both sides:

| symptom | fix |
| --- | --- |
| Hours loaded as degrees if a blank line or another comment preceded the units. | All comments between the names and the data are tried, up to 1,000. |
| So did `# (h) (deg) (mag)` under four names. | If the units cannot be assigned, a column named like `ra` gets their hours or radians, unless two are degrees. Alignment counts only in a padded comment. |
| A commented repetition of the header, or `# Observed 2MASS H band`, gave units, and the positions were refused. | A repetition is ignored, `H` is no unit, and a comment of over two fields needs two that look like units, or an angle's under `ra`. |
| The first row `-,H` was lost. | A row that is no comment needs two of the ambiguous units `h`, `rad` and `arcmin`. |

**Cost.** [Prose](hours-in-prose-load-as-degrees.md) has its own rules. Unassignable units are ignored if the right ascension has a name such as `alpha`.
A comment such as `# (h)` that is meant for another column, but is not under it, needs `unit: deg` for `ra`.

**Tests.** `CsvFormatTest.keepsAFirstRowWithOneWordThatMayBeAUnit`, `CsvFormatTest.readsTheUnitsUnderTheNames`.
