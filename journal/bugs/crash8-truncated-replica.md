# CRASH8: a truncated replica failed running scans

**Found by** an independent model-run test of geometry, pruning and storage.

**How it showed.** A chunk file was truncated while it was scanned. Every scan of the visit failed with status 500, although another replica was intact.

**Cause.** Reading a vanished page of a mapped file raises `InternalError`. Only the page reader caught it; the copies of retained bytes and
of row records did not, and an internal error is not retried.

**Fix.** `SkyshardException.classify`, through which every failure of a task passes, makes this fault `CORRUPT_DATA`, so the chunk runs on another replica.
More local `catch` clauses would not be enough, since compiled code raises the fault late. This error has no file name; the next page that is read from the file reports it
by name and starts its repair. There is no cost.

**Test.** `SkyshardExceptionTest` classifies a real fault.
