# FAIL85: three assumptions about gRPC and HTTP

- **Found by.** A model's comparison of the code with the libraries and specifications.
- **Causes.** gRPC reports an orderly close as UNAVAILABLE without an exception, so a download did not try that replica again. The read timeout of `HttpURLConnection` also bounds the wait for headers, which for a range can take a pass over the result. Jetty's `get` returns only the first of repeated header lines.
- **Fix.** Such a status counts as a broken connection. A relay times only the reads of the body, and waits for headers while its peer is a member. Repeated lines are joined with commas.
- **Tests.** `FailoverFileStreamTest.reconnectsAfterAnOrderlyClose`, `PausedRelayTest.waitsForHeadersBeyondTheReadTimeout` and `AsyncQueryTest.evaluatesIfMatch`.
