# INPUT33: lists in CSV files, and arrays, flags and null values of CDS tables, had wrong values

- **Found by:** an independent model-run test of the readers.
- **Symptom:** `['g', 'r']` kept its quotes. `3I2` became one text. The flags `-` and `--` became NULL, and `?=99.99+` marked nothing. A ReadMe for `table[12].dat` was ignored.
- **Cause:** Lists were parsed only in the product's own notation. The CDS reader had no repeat counts, order markers or character classes, and took hyphens for NULL in any type.
- **Fix:** `ListText` parses the notations of Python, NumPy, JSON, DuckDB and PostgreSQL, and refuses the rest. A repeated CDS format is an array. Hyphens in text are NULL only if declared.
- **Cost:** The text of an array now quotes strings such as `NULL`, `None` and `'g'`. In a CSV result of 0.4.0 they have no quotes, so they load as NULL, NULL and `g`. `F6.2` without a decimal point still reads `1250` as 1250, as astropy and STILTS do.
- **Tests:** `ListTextTest`, `MrtFormatTest`, `FileSelectionTest.readsACdsTableWithItsReadMe`.
