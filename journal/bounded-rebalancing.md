# Bounded failovers and rebalancing

## Problem
With 400 scans on 450 workers in `MetadataLoad`, dd3d06d8 did not recover from a restart of all workers. Heartbeats and partials stopped, while the coordinators
dispatched up to 2 million chunks per second. Reading the scheduler gave four causes, and `RebalancingTest` reproduces each with 211 workers and 3 scans.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| Whenever registrations paused, a blocked scan gave the absent workers' chunks to those that were back. | No failover while a scan is blocked. | 3,942 forced yield requests | 0 |
| A silent task moved to 20 peers that were as silent. | No timeout for silence while most workers are late; probes find the lost ones. | 3,432 new tasks in 35 s | 0 |
| An overloaded worker answers its probe in 200 ms, got its chunks back at once, and timed out again. | Exponential backoff. | 17 returns in 120 s | 3 |
| Every scan sent its own forced yields, although each applies to all scans. | One `DisplacedChunks` for the coordinator, two workers per second. | 354 requests in one second | at most 40 |

Transfers to idle workers have a token bucket too. Yields at the end of a pass fell from 7,000 to 1,500 per second. An idle worker whose request is ignored may stay idle for the rest of the pass.

## Steady cost
Four changes were measured only together with those above, in one run of each version on 32 idle cores:
- A scan checks its tasks at the earliest possible timeout or after 2 s, instead of every 250 ms.
- A job that waited for a checkpoint permit created a snapshot at every tick: 6% of the samples with 100 workers. The waiting jobs now create ten per second together.
- Each progress request boxed up to 200,000 chunk numbers. `readProgress` had 9% of the samples.
- Small result partials of one holder share a call.

A coordinator fell from about 1 core to about 0.65 in the middle of a pass, the pass from 133 to 117 s, and its lookups' worst p99 from 740 to 145 ms.
The pass with a restart took 145 s ([figures](../docs/metadata-scale.md#400-scans)). The simulated workers were not changed.

## What failed, and what remains
- `MetadataLoad` with 100 workers and 134 scans did not collapse before the changes, so it is no cheap reproduction. Which cause dominated the large run is unknown.
- We expected the task checks to be the largest steady cost. With 100 workers they were about 2% of the samples.
- The cost is still proportional to scans times workers. The simulated workers overstate it, since they ignore the term of `SealInterval` for a node's task count.
- An assignment visits every chunk twice, which was 37% of the samples around the outage. `duplicateIfLast` is quadratic in a scan's last tasks, at 4%.
