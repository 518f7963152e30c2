# CRASH24: casting a repeated array to text exhausted the heap

- **Found by:** an independent model-run test of arrays.
- **Symptom:** `CAST(a AS VARCHAR)` after a join that repeated an array of 4,000 numbers caused heap errors.
- **Cause:** The cast formatted each row, without the limit on the strings of one batch.
- **Fix:** `DistinctRowKernel` applies every function from long texts or arrays to texts or arrays once to each distinct row. Concatenation, slices,
  comparisons, other casts of arrays and `REGION` had the same fault. `ArrayTextKernel` writes to a `TextBuilder`, which has the limit.
- **Cost:** A batch of distinct arrays whose texts exceed the limit now fails with its error, as other string functions do.
- **Tests:** `LargeValueTest`.
