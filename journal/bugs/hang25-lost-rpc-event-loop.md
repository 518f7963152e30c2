# HANG25: a worker stayed up without an RPC event loop

- **Found by:** an independent model-run test that exhausted a worker's heap.
- **Symptom:** The worker stayed registered, and accepted no connection.
- **Cause:** Netty catches the error and ends the loop. The watchdog found event loops by name, and lacked that of the RPC server's.
- **Fix:** `EventLoops` creates all of Skyshard's event loops, whose threads report their own end. The watchdog keeps only those that gRPC creates.
- **Cost:** None.
- **Test:** `EventLoopsTest`.
