# CRASH1: cancelled streams leaked direct buffers

**Found by** an independent model-run test of geometry, pruning and storage.

**How it showed.** Some 70 to 220 sequential queries on a large personal table ended a worker with `OutOfMemoryError`. `MAXREC` and closed downloads
disabled a coordinator in the same way.

**Cause.** gRPC frees a message's pooled buffers when it parses the message. `BlockingClientCall` (grpc-stub 1.85.1) queues that work for the thread
that reads, so a stream that was closed early, or cancelled with its context, kept them for ever.

**Fix.** Every channel has an `EagerResponseParser`, which parses a blocking stream's messages on the channel's executor, and queues only the parsed
message for the reader. No caller has to do anything, so relays, which end by their context, and future callers are covered too.
Draining each call after its cancellation was rejected: it needs every caller to close, and its second reader could take a message from the first.

**Cost.** One more thread handoff for each streamed message; not timed by itself.

**Test.** `CancelledStreamTest` cancels 800 streams with an unread message of 1 MiB. Without the fix, the second 400 add 891 MB of direct memory.
The tests with real processes also run with Netty's leak detection, and `LeakDetectionTest` abandons results under it. With 15 rounds of job downloads alone it passed without the fix; with six that also abandon a synchronous result it fails.
