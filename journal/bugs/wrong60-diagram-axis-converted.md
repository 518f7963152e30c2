# WRONG60: one axis of a diagram was converted to degrees

- **Found by.** An independent model-run test.
- **Symptom.** `CONTAINS(POINT(pmra, parallax), CIRCLE(-3, 2, 1))` found 0 of 919 rows.
- **Cause.** Each coordinate was converted by its own unit: `mas` is an angle, and `mas/yr` is not.
- **Fix.** A coordinate without a frame is not converted if it or the other one is a parallax, or if the other one is no angle. Arcminutes and smaller units beside a column without a unit can mean either, and are refused.
- **Tests.** `PositionPropertyTest.convertsNoAxisOfADiagram` and `rejectsASmallAngleBesideAColumnWithoutAUnit`.
