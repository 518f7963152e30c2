# After an append, a function that read a text or array column twice got other rows' values

- **Found by:** an independent model-run test of appended releases.
- **Symptom:** `SUBSTRING(name, 1, CHAR_LENGTH(name) - 1)` under a selective filter gave wrong values or status 500.
- **Cause:** A kernel held the column's sparse read while its other argument read the column whole. `MergedColumnReader` reused the array of codes for
  another dictionary.
- **Fix:** `InputNode` copies the codes of a sparse read, whichever reader made it.
- **Cost:** Four bytes are copied for each row of such a batch.
- **Tests:** `BytesValuesTest.keepsASparseReadWhenTheInputReusesItsCodes`.
