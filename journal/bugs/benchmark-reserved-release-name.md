# The benchmark drew no column variants on a release named `full`

**Cause.** `TAP_SCHEMA` delimits a name that is reserved or not a regular identifier, as in `"full".object`. The benchmark compared it with the plain
name, found no column, and took the release for a narrow one. Its scans then shared far more reads than intended.

**Fix.** The comparison ignores delimiters, and finding no column is an error.

**Test.** `SurveyDayTest.drawsColumnVariantsOfAReleaseWithAReservedName`.
