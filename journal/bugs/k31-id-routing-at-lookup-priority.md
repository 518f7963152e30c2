# K31: ID routing of a large table read at lookup priority

- **Found by** reading the code; no delay of lookups was measured.
- **Symptom.** Each of the many index requests that route a large personal table or catalog could read 8 MiB ahead of the disk's queue.
- **Cause.** Every index request got the budget of a lookup.
- **Fix.** Workers mark their requests to each other as bulk, and the reads of those queue like a scan's. The other half of K31, wide cones, was already bounded: see "Classifying by bytes" in interactive-lane.md. `scan.bytes_per_second` limits only scans.
- **Cost.** One more field in the request; an earlier version ignores it.
- **Test.** `LookupBudgetTest.queuesEveryReadOfAnExhaustedBudget` covers the budget, but no test covers the flag.
