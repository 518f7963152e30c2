# CRASH3, the members: a process without heap or library threads stayed up

**Found by.** An independent model-run test of the metadata and job stores.

**Symptom.** After an `OutOfMemoryError`, members neither served nor exited. A coordinator without its ZooKeeper client thread reported
ready for 15 minutes.

**Cause.** ZooKeeper replaces the process's handler of uncaught exceptions, gives each of its threads a handler that only logs, and
catches errors in its request processors. gRPC's event loops and Jetty's selectors catch their errors and end.

**Fix.** A member's JVM exits at any `OutOfMemoryError`, and the process's handler is kept. On every node, `LibraryThreadWatchdog`
passes errors of ZooKeeper's threads to that handler, and reports an event loop that has ended; `FailStopConnector` reports a selector.
A coordinator or worker still survives an `OutOfMemoryError` that ends only a query, so that one query cannot end all workers.

**Cost.** A member that runs out of heap exits with status 3 instead of 70.

**Test.** `FatalErrorTest.exitsIfErrorEndsZooKeeperThread` and `reportsEndOfEventLoop`, and `FailStopConnectorTest`.
