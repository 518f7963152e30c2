# A commented row of units let radians load as degrees

**Found by** an independent model-run test of the fixes to the file readers.

**Symptom.** `# id ra dec`, `# - rad rad` loaded without the error that other formats give. `# positions in deg` was refused for the unit `in`.

**Cause.** Bare `rad` and `hour` were no known units, a comment with several hyphens counted as data, and one under an uncommented header was never read.

**Fix.** `UnitComments` reads the comment under the names, also after `units:` or with blanks for columns without a unit, and ignores prose. `(J2000)` is no unit.

**Cost.** None. Prose such as `# all angles are in radians` is not interpreted.

**Test.** `CsvFormatTest.readsTheUnitsUnderTheNames`.
