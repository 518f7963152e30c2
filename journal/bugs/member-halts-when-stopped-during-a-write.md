# A metadata member halted if ZooKeeper was stopped during a synchronization

**Found by** a model-written loop that stopped and started members in one JVM at random times.

**How it showed.** After about three minutes, the JVM ended with "Severe unrecoverable error" and a `ClosedByInterruptException`. The same would end a test's JVM,
turn an orderly stop into a crash, and end a member that only meant to stop ZooKeeper and wait. Nothing acknowledged is at risk.

**Cause.** ZooKeeper stops its peer thread by an interrupt. That thread saves a snapshot after an election, and appends to the log while it catches up.
An interrupt closes the `FileChannel` in use, and a failed write ends the process. The directory sync after each snapshot had widened the window.

**Fix.** `FailStopTransactionLog` runs those writes on a thread that nothing interrupts, and restores the interrupt afterwards.

**Cost.** One thread handoff for each transaction that a member receives while it catches up. The writes of a serving member are unchanged.

**Test.** `FailStopTransactionLogTest`.
