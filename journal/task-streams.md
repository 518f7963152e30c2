# One task stream for each coordinator and worker

## Problem
Every task had its own gRPC call, and sent a heartbeat every 2 s. 400 scans on 450 workers are 180,000 open calls and 90,000 heartbeats a second, each
of which woke a thread. At 300 workers, throughput was 74% of linear.

## Design
`ExecuteTasks` carries all scan tasks of one coordinator on one worker. Lookups, isolated tasks and requests of over 32 KiB keep a call of their own.

- **Heartbeats.** A worker's tasks still produce them, and the stream absorbs those that show progress. It sends one of its own instead, which a scan reads when it
  checks its deadlines. A task without progress has its heartbeats forwarded, and is timed out as before. Adoption needed no change.
- **Silence.** An absorbed heartbeat triggers the stream's, so a hung heartbeat thread is still noticed. A task that misses eight is disconnected, since the others
  would otherwise keep it alive for ever.
- **Costs** are forwarded in steps of 250 ms, so their rate follows the worker's cores.
- **Batches** are 250 us apart for each task beyond four, and at most 25 ms. A lone scan never waits for one.
- **Flow control.** The receiver only enqueues. The sender keeps its own queues while the transport is not ready, and small events overtake large ones.

Rejected without building: a heartbeat with the worker's progress counters, for which the coordinator would have to know which tasks have joined a convoy.

## Measurements
`MetadataLoad` with 450 simulated workers, one coordinator, 80 scans of 9,000 chunks and a pass of 20 s, in three alternating runs on a shared machine at load 25 to 40.

| cores of the coordinator | a call for each task (5f0a9cdf) | streams and the changes below |
| --- | --- | --- |
| whole pass | 2.43, 2.02, 2.31 | 1.44, 1.47, 1.55 |
| an interval of 10 s within it | 1.81, 1.61, 1.59 | 0.94, 0.98, 1.02 |

The later build also has the first changes to lookups, of which these runs had only 20 a second. With 200 scans of 27,000 chunks, streams by themselves took 1.84 cores,
and all scans were right, also across a restart of all workers. With a call for each task all 200 failed, but the machine's load had doubled, so those single runs do not compare.

A profile with streams alone showed three more costs. Their removal was not timed separately.

| share of the coordinator's samples | cause | change |
| --- | --- | --- |
| 11%, and much of the 23% in Netty | Every job of over a second asked every worker for surplus result parts. | A job whose parts were all written quickly, in its first execution, says so in its record. |
| 9% | Every scan stored the same backlog of each worker. | It is stored only if it differs. |
| part of the 17% in the thread scheduler | Each event woke its scan's driver. | From 16 tasks on, the driver waits 100 us for each, and then handles all events. |

The cost still grows with scans times workers: each task is started, checked four times a second, and returns at least one partial.
