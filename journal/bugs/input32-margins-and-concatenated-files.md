# INPUT32: margin caches loaded as rows, and concatenated files as the first

- **Found by:** an independent model-run test of the readers.
- **Symptom:** `collection/**/*.parquet` loaded the rows near partition boundaries twice. `cat a.fits b.fits`, or two Parquet files of one size, gave the first file's rows.
- **Cause:** Patterns ignored `dataproduct_type`. The FITS scan ended at any record but `XTENSION`. The last Parquet footer's offsets addressed the first file.
- **Fix:** A margin cache beside other files is an error. After the last FITS extension, only padding and whole special records without a header are accepted. `ConcatenatedParquet` searches for a file boundary.
- **Cost:** Inspecting a Parquet file reads as many further bytes as its page indexes and Bloom filters have.
- **Tests:** `FileSelectionTest.refusesAMarginCacheBesideItsCatalog`, and `refusesConcatenatedFiles` in `FitsFormatTest` and `ParquetFooterTest`.
