# WRONG17: column "B" of a personal table returned the values of b

- **Found by** an independent model-run test of clients.
- **Symptom.** After `CREATE TABLE ... SELECT *` from an upload with `b` and `B`, a condition on `"B"` used `b`.
- **Cause.** A table took the names of a result, which are unique without regard to case. `B` became `B_2`, and `"B"` then matched `b`.
- **Fix.** In a table only equal names get a number.
- **Cost.** A new table has `B` where an earlier one has `B_2`.
- **Test.** `JobRequestTest.keepsColumnNamesThatDifferOnlyInCase`.
