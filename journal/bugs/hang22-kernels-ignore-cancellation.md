# HANG22: kernels ignored cancellation and time limits

- **Found by:** an independent model-run stress test.
- **Symptom:** `ARRAY_CONTAINS` over a long array kept all scan threads, and circles within a union kept all lookup slots, long after their queries had ended.
- **Cause:** Cancellation, demotion and the limit of 2 s for a slice were checked only between batches.
- **Fix:** The executor binds the running task's check with `Preemption.runCancellable`. Kernels of texts, arrays and geometries report their bytes,
  elements and edges to `Preemption.countSteps`, which runs the check after every 262,144. `REGEXP_LIKE`, `LIKE`, `POSITION` and the cell search
  also report within one value. A moving `MODE` already checked after every 65,536 copied rows.
- **Cost:** One scoped value for each query and batch. Not measured.
- **Tests:** `LargeValueTest.cancelsAFunctionWithinItsBatch` and `cancelsAFunctionWithinOneRow`. `FaultFuzzTest` cancels within kernels that other queries share.

## Texts of a million digits

- **Found by** reading the first fix.
- **Cause:** `new BigDecimal(text)` takes quadratic time, and has no cancellation check. A cast of 3.9 million digits had not ended after 60 s.
- **Fix:** `DecimalText` keeps 800 significant digits and one that tells whether any other is nonzero, which rounds to the same value of every type. Casts and numeric literals use it.
- **Cost:** None for a text of up to 800 characters.
- **Tests:** `DecimalTextTest`, `LargeValueTest.castsATextOfMillionsOfDigits`.
