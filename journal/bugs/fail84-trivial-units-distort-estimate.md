# FAIL84: a job of several stages promised seconds for hours of work

- **Symptom.** The estimated completion was 2, 8 and then 20 s away, for 40 processor hours.
- **Cause.** The estimate extrapolated the count of completed units over all stages, so a few instant units set the rate of the scan.
- **Fix.** `CompletionEstimator` extrapolates each stage from its own start, which checkpoints keep. A stage that has not begun is weighted by its bytes. There is no estimate while a running stage has completed nothing, or before an expensive stage has begun.
- **Limits.** A later stage that is slow for another reason, such as a quadratic join, is underestimated until it begins.
- **Tests.** `CompletionEstimatorTest`.
