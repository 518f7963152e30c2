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
