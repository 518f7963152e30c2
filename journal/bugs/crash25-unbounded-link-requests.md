# CRASH25: link downloads took all of a worker's direct memory

- **Found by:** an independent model-run test with 1,600 connections to one worker's download port.
- **Symptom:** Requests got status 500, the memory was never returned, and the worker exited at a later query.
- **Cause:** The download server was meant to use 64 threads, and keeps a buffer for each. Its connector always created the coordinator's endpoint, which starts every request on a virtual thread.
- **Fix:** A listener without virtual threads uses Jetty's own endpoint. Reads and encryption also leave the carriers of lookups.
- **Regression:** With blocking writes on those 64 threads, a second independent test blocked the port with 80 slow clients. Writes are now asynchronous. 64 requests have a buffer of 256 KiB, and up to 2,048 one of 16 KiB.
  Further ones get 503, and the command then reads through its coordinator.
- **Tests:** `HttpListenerTest`, `LinkHandlerTest`.
