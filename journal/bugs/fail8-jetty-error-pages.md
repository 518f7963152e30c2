# FAIL8: Jetty's HTML page replaced a query's error and a long redirect

**Found by** an independent model-run test of the code against its libraries.

**How it showed.** A synchronous query that failed after the idle timeout, and a GET above 16 kB to a cut-off coordinator, got an HTML page with status 500.

**Cause.** Jetty records an idle timeout without a listener as a read failure, which `discardBody` then threw. The limit on response headers was below that on requests.

**Fix.** A listener ignores an idle timeout while no read or write is pending, and a failure to discard the body no longer replaces the error. Response headers
may repeat a query string of 60,000 characters. A longer one, whose redirect common clients would refuse, is not redirected, like a request with credentials.

**Cost.** None measured.

**Test.** `SyncQueryTest.reportsTheErrorOfAQueryThatOutlastsTheIdleTimeout` and `redirectsALongUrlUnlessClientsWouldRefuseTheHeader`.
