# A text literal with a fraction matched an integer

- **Found by:** an independent model-run test of SQL answers, as a lead.
- **Symptom:** `flags = '2.5'` selected the rows with 2.
- **Cause:** The literal took the column's type by `CAST`, which rounds.
- **Fix:** An implicit conversion that changes the value is an error, as in PostgreSQL. `'2.0'` and an explicit `CAST` work as before.
- **Cost:** None.
- **Tests:** `QueryErrorsTest`, `expressions.sql`.
