# INPUT2: positions in radians or hours loaded as degrees

**Found by** an independent model-run test of loads and file readers.

**Symptom.** The object at (150, 10) was stored at (2.618, 0.175) or (10, 10), from astropy's Parquet in radians or hours, a VOTable
with `unit="15deg"`, or radians in any file but the table's first.

**Cause.** The check was a deny list of spellings and saw only the first file. The Parquet reader read no units.

**Fix.** `SchemaResolver.checkUnits` accepts only spellings of degrees, or no unit, in every file. Any other column whose unit differs
between files is an error too. `ParquetAnnotations` reads astropy's and VOParquet's metadata.

**Cost.** An unknown spelling of degrees, or two spellings of one unit that `Units` cannot equate, need a `unit` in the manifest.

**Tests.** `ManifestTest.rejectsAPositionInAnotherUnitInAnyFile` and `rejectsAColumnWhoseUnitDiffersBetweenFiles`,
`TableFilesTest.readsTheUnitsOfParquetColumns`.
