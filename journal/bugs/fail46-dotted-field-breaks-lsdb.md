# FAIL46: a dot in a child's column name broke LSDB's cone search

- **Found by:** an independent model-run test of exports with LSDB 0.9.0.
- **Symptom:** The export succeeded, and a cone search failed with a misleading error.
- **Cause:** pyarrow splits the selector `detection.position.ra` at both dots. A load makes such names from a `SkyCoord` or a struct.
- **Options:** Renaming the fields would need a way to restore their names in the export's manifest.
- **Fix:** Such a child is written to flat files, as other children are that cannot be nested. The command reports it.
- **Tests:** `HatsExportTest.writesAChildWithADottedColumnToFlatFiles`.
