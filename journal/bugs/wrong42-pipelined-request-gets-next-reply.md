# WRONG42: a pipelined request got the reply of the next one

- **Found by:** an independent model-run test of the HTTP interface.
- **Symptom:** After a synchronous query failed late, the response to a pipelined request had the rows of the request behind it, or status 505.
- **Cause:** The disconnection monitor reads and discards a byte of a connection, and then closes it through the header `Connection: close`. The error path reset the response, and with it that header.
- **Fix:** `HttpCall` remembers the discarded input and restores the header after a reset. It also no longer waits for a request body from which the monitor has taken bytes.
- **Tests:** `SyncQueryTest.closesTheConnectionAfterAnErrorIfAPipelinedRequestHasLostBytes`.
