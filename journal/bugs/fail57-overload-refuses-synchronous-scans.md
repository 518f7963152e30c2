# FAIL57: an overloaded coordinator refuses synchronous scans (open)

**Found by** an independent model-run review of the manual (CT1): the guarantees say that excess scans queue.

**Cause.** `QueryGate` decides before a query's text is read, so it refuses scans together with the excess lookups, with 503 and `Retry-After`. Jobs do not pass the gate.

**Why it is open.** Telling a scan from a lookup takes the plan, and for an indexed query the workers' index shards too. That is most of the work which the gate sheds: a refusal costs a seventh of a lookup.
Planning refused queries while the coordinator's processors are idle would save the scans without an index or upload when only the workers are overloaded. It was not built: it adds work to every refusal
at the peak, and leaves the other cases. No finite coordinator can queue without a bound, which is also why it holds at most 12,500 active jobs.

**Test.** `SyncQueryTest.queuesAScanWhileLookupsAreRefused` is expected to fail.
