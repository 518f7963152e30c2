# Forwarded texts and uploads exhausted the peer's heap

**Found by** an independent model-run test.

**How it showed.** Two 1 GB coordinators, of which one was cut off from the workers, got 140 queries with 100,000 IDs and 20 uploads of 140 MB at once. The peer ran out of heap, and only 73 queries were answered.

**Cause.** Only the HTTP layer reserved texts and uploads. A forwarded query bypasses it on the peer, and its encoded copy was not reserved on the sender.

**Fix.** `ForwardingBudget` gives each side an eighth of the heap, in the three size classes of `QueryMemoryBudget`. The sender reserves before it encodes, which bounds what arrives,
and the peer before it decodes. Afterwards all 160 queries were answered.

**Cost.** During a partition, forwarded queries above 16 KiB (8 KiB on the peer) can queue, and an upload above a thirty-second of the heap is the only large one that runs. The protocol is unchanged.
A message that waits on the peer is in its heap already, so each further coordinator that forwards to the same peer adds its own budget.

**Test.** `PeerServiceTest.queuesLargeQueriesBeyondTheBudgetButNoLookup`, for the peer's side.

An independent model-run test of this fix showed that two users' forwarded scans could hold the whole budget. Each user now leaves a quarter of what the others leave (`ForwardingBudgetTest`).
