# A personal table's geometry had no unit in its metadata

- **Found by.** An independent model-run test with taplint (W-MDQ-DRUN).
- **Symptom.** A POINT, CIRCLE or POLYGON column of a personal table had the unit `deg` in a VOTable, but none in TAP_SCHEMA and `/tap/tables`.
- **Cause.** Only the VOTable writer and the loader added the unit.
- **Fix.** All three documents use `VoTableType.getUnit`, which also covers stored tables.
- **Cost.** None.
- **Test.** `ServiceMetadataTest.publishesTheUnitOfAPersonalPointColumn`.
