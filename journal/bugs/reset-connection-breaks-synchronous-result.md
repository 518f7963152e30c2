# A reset connection broke a synchronous result

- **Found by:** the project's fault test, in its first run with `RESET_CONNECTIONS` (seed 701). With resets of coordinators only (seed 702), 10 faults broke 6 transfers.
- **Symptom:** The client's connection broke within a large synchronous result, although every worker was reachable.
- **Cause:** The coordinator reads the result over bulk connections, which can be idle while the query runs. So the first packet after the
  reset was the request for a later part of the result, when the response had begun and the query could not be repeated. That read had no retry.
- **Fix:** `PartialFetcher.openResult` resumes a failed transfer once, without delay, unless it has already waited for 10 s. The workers' first retry has no delay either.
- **Cost:** One more connection attempt before the loss of a result's worker is reported.
- **Test:** `ResultInputTest`.
