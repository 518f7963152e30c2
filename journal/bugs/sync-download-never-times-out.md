# The download of a synchronous query never timed out

**Found by** an independent model-run test of the clients, with a proxy that stopped forwarding.

**Cause.** The request has no timeout, because a query may run for any time, and the HTTP library applies the same value to the body.

**Fix.** `ReadTimeoutInputStream` ends the download after 10 minutes of silence. The wait for the headers, and other POST requests, still have no timeout.

**Cost.** One timer for each read of a synchronous result in the client; not measured.

**Test.** `TapClientTimeoutTest.failsIfASynchronousResultStalls`.
