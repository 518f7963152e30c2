# FAIL14: `max_sync_queries` refused a client with no query in progress

**Found by** an independent model-run test of clients and security.

**How it showed.** With a quota of 1, a single thread got status 400 for 189 of 5,000 sequential lookups.

**Cause.** A query was counted until its result was closed, which is after the client has the last byte.

**Fix.** The count ends just before the write that completes the response.

**Cost.** A client that stalls in that last write no longer counts; the download budgets bound its memory.

**Test.** `AuthenticationTest.countsNoQueryWhoseResponseIsComplete`.
