# WRONG16: TAP_SCHEMA.columns omitted an unreachable table

- **Found by** an independent model-run test of the core.
- **Symptom.** While the holders of a personal table were down, a count of its columns gave 0 with status 200.
- **Cause.** SQL used the listing of `/tap/tables`, which shows such a table without columns.
- **Fix.** A query that names the table `columns` fails with 503 instead.
- **Cost.** Only that user's queries on `TAP_SCHEMA` are affected.
- **Test.** `JobRequestTest.failsAQueryOnTheColumnsOfAnUnreadableTable`.
