# CRASH12: a running ARG_MAX of long text exhausted the heap

- **Found by:** an independent model-run test of the fix of CRASH9.
- **Symptom:** A running `ARG_MIN` or `ARG_MAX` over 200,000 rows, of which one has 20,000 characters, failed with an exhausted heap.
- **Cause:** The accumulator copied the value for each frame: from the input, from a merged state and into the result.
- **Fix:** Frames share the array and the dictionary entry, as for `MIN` and `MAX`. A wide `PERCENTILE_DISC` frame had the same copy, and now gathers its results.
- **Cost:** None measured.
- **Test:** `BytesExtremumAccumulatorTest.storesALongArgumentMaximumOnceForAllFramesThatShareIt`.
