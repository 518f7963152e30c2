# FAIL80: a HATS export kept the partition columns of an older catalog

- **Found by.** An independent model-run test.
- **Symptom.** `Norder`, `Dir` and `Npix` in the exported files contradicted their paths.
- **Cause.** Older catalogs store these columns in their files, so they load as data, and the export has other partitions.
- **Fix.** In a table with `Norder` and `Npix`, the export writes the new partition's values. Omitting the columns would invalidate the indexes and declarations in `release.yaml`.
- **Test.** `HatsExportTest.givesThePartitionColumnsOfAnOlderCatalogTheValuesOfTheNewPaths`.
