# HANG28: two MOCs in a join, or one tiny error in a light curve, multiplied the time

- **Found by:** independent model-run tests of geometry columns and of light curves.
- **Symptom:** A join with two MOCs took 35 times as long as two joins with one. A period search took 150 times as long if one or two rows had almost all the weight.
- **Cause:** `ShapeReader` remembered only the previous row's shape, and hashed the whole text for every other row. In `PowerBounds`, the error of
  the single-precision sums exceeded all that the light rows add, so every frequency was evaluated exactly.
- **Fix:** A kernel's `ShapeReader` keeps the shapes of long texts by dictionary code across batches, up to 16 MiB of text. `HeavyRowBounds`
  treats up to four heavy rows exactly, and transforms only the others. No result changes.
- **Not covered:** Several heavy rows whose errors are over about 10^6 times smaller than the others'. All powers are then 1 to within their rounding.
- **Tests:** `ShapeReaderTest`; `PeriodSearchTest.boundsEveryPowerOfACurveWithHeavyRows` and `evaluatesFewFrequenciesOfACurveWithHeavyRows`.
