# INPUT34: ordinary files were refused

- **Found by:** an independent model-run test of the readers.
- **Symptom:** The header `ra,dec,3.6,4.5` was taken for values. A Parquet file whose light curves were all NULL or empty failed the load.
- **Cause:** Only a first name such as `id` outweighed numeric names. pyarrow gives a column without elements the type `null` or `list<null>`, which has no fields to match.
- **Fix:** A row with two known names above numbers is no data. `UntypedStructs` gives such a column the fields of the other files.
- **Cost:** None.
- **Tests:** `AmbiguousTextTest.readsAFileWithOneReading`, `NestedColumnTest.readsAFileWithoutElements`.
