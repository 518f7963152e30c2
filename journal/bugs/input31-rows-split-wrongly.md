# INPUT31: rows were split at the wrong places, or a row was invented

- **Found by:** an independent model-run test of the text reader.
- **Symptom:** `1,5` under `# id count` became 1.5. The name of pandas' index became a row. Tab-aligned values moved to an unnamed column. After row 200, `NGC 224` beside a blank cell became two values.
- **Cause:** The extension `.csv` and the precedence of tabs each removed a consistent reading. Of two readings that agreed on the first 200 rows, only the first was kept.
- **Fix:** The first three forms have two readings, and get the error that lists them. A white-space reading keeps the agreeing fixed-width columns, and `AlignedColumns.reconcileWords` checks each row against both.
- **Cost:** Each row of an aligned table is split twice. The effect on speed was not measured.
- **Measured:** 102,000 generated files of three seed ranges and 4,980 files from pandas, NumPy and astropy gave no misread, against 15,008 in 0.4.0. Refusals of ordinary generated files stayed at 0.
  Those of the real writers rose from 142 to 578, of which 0.4.0 had read 5 correctly.
- **Tests:** `AmbiguousTextTest`, and the hazardous forms of `TextTablePropertyTest`.
