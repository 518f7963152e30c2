# WRONG55: functions ignored the declared unit of an argument

- **Found by:** an independent model-run test of the clients.
- **Symptom:** `IVO_EPOCH_PROP_POS` moved a star 1,000 times too little for a proper motion in `arcsec/yr`. `FLUX_TO_MAG` of a column in `Jy` was 22.5 magnitudes too faint.
- **Cause:** Only coordinates and radii had a unit check.
- **Fix:** `UnitBinder.checkArguments` rejects a unit that converts to the expected one by a factor other than 1, in epoch propagation, photometry and `MJD_TO_TIMESTAMP`.
  A flux with an explicit zero point may have any unit. The arguments of `scisql_nanojanskyToAbMagSigma` need only the same unit.
- **Limit:** A product has no known unit, so `2 * flux` is accepted, as is a unit that `IN_UNIT` cannot parse. Trigonometric functions and `RADIANS` take plain numbers:
  `RADIANS(size) / 3600` is correct for arcseconds.
- **Cost:** A call whose error cancelled, as in `FLUX_TO_MAG(g) - FLUX_TO_MAG(r)` in `Jy`, now needs `IN_UNIT` or a zero point.
- **Tests:** `ArgumentUnitTest`.
