# INPUT4: floating-point parent IDs missed their parents

**Found by** an independent model-run test of loads and file readers.

**Symptom.** pandas makes an integer column with one NULL float64. Under a VARCHAR parent the IDs became `61.0` and joined nothing; above 2^53 they
joined the wrong parent.

**Cause.** The column took the parent's type through `toString`, and any whole floating-point value was taken for an exact integer.

**Fix.** `SchemaResolver` refuses a floating-point parent ID under a VARCHAR parent, unless its type is declared. `ValueConverter` refuses, for every
integer column, a floating-point value or exponent notation to which several integers round. The messages name pandas' Int64.

A second test showed the same for text without an exponent, such as `9500000000000000.0`. `RoundedIntegerDetector` refuses it in an integer column, unless another
value of its split is no DOUBLE and so shows that no digits were lost. Without a declared or ID type, such a column is DOUBLE.

**Cost.** Such files must be written again.

**Tests.** `ManifestTest.rejectsFloatingPointParentIdsOfAParentWithTextIds`, `TableFilesTest.rejectsAFloatingPointValueThatIdentifiesNoInteger`,
`CsvFormatTest.refusesAValueThatTheTablesTypeWouldChange`.
