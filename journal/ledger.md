# The chunk ledger and the scheduler

## Problem
A chunk can run more than once: after a crash, as a hedge, after a takeover, or because a paused worker wakes up. It must
count once. Spark's commit bugs (SPARK-24589, SPARK-39195) all came from keying output by attempt and then letting two
attempts commit; SPARK-23207 came from rerunning only part of a stage whose input was not deterministic.

## Options for the unit of acceptance
| option | messages for a scan of 200,000 chunks on 300 workers | work lost with a worker |
| --- | --- | --- |
| One result for each chunk, as Qserv has | 200,000, each merged by the coordinator | one chunk |
| One result for each worker | 300 | its whole pass, and a coordinator crash loses everything |
| Sets of chunks sealed at a fixed 10 s | 864,000 in an eight-hour scan | 10 s |
| Sets sealed at max(2 s, 5% of the task's age) | about 45,000 in eight hours, 300 in a short scan | 5% of its pass |

These are arithmetic, not measurements. The first design had the fixed interval, and a combiner plan that the coordinator ran
to keep the state small. The growing interval bounds the number of partials logarithmically, so the combiner and the
aggregate mode that it needed were deleted before they were ever used. Checkpoints use the same rule at 2%.

## Where payloads live
Inline payloads survive their worker and go into checkpoints; payloads on a worker's disk cost the coordinator nothing. One
round of tasks gets 8 MiB of inline budget, so a histogram's partials are inline and an extraction's are not. No flag in the
plan decides this, so a wrong size estimate cannot exhaust a coordinator.

## Revocation
Restarting only the unfinished consumers of a lost partial looked sufficient. It is not: if the producer is not
deterministic (LIMIT without ORDER BY, ties, sampled range boundaries), a finished consumer and a restarted one would see
different rows of the same chunk. So revocation resets every downstream stage, and is lazy instead: lost output is left in
the ledger while all its consumers are complete. The simulation marks each attempt's rows with a different number to check this.

## Suspicion has two levels
The first version treated any failed call as the loss of the node. One broken stream would then have revoked the output of
all 80 scans on that worker. The second avoided the node only within the failed stage, which with one replica retries in a
tight loop. Now a failed call stops new assignments at once, and running work is given up only after 5 s of failed probes or
when the membership drops the node.

## A state machine without threads
`QueryExecution` has no thread, clock or socket. In production the query's own virtual thread feeds it from a queue, so it
needs no locks, and lookups and scans share the code: a hedge is only a second task, which the ledger deduplicates. The
simulation drives the same class, with the production job store and lease on a metadata store that loses a fifth of its
commits' requests or replies. 10,000 schedules take 4 s.

| planted fault | simulation |
| --- | --- |
| The ledger's disjointness check removed | fails |
| Finished consumers kept after a revocation | fails |
| The lease's epoch check removed | fails |

The simulation does not cover the worker's own code, `JobRun`'s retry loop or ZooKeeper; the tests on real processes do.
