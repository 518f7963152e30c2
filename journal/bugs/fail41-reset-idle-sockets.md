# FAIL41: each reset idle socket counted as a lost node

- **Found by:** an independent model-run test with a firewall that lost its connection state.
- **Symptom:** Lookups got 400, "lost its node 8 times".
- **Cause:** The probe succeeded on a new connection, and the retry took the next stale socket of the pool.
- **Fix:** A call whose socket breaks before its deadline closes all idle sockets to that node.
- **Cost:** Calls use gRPC until the sockets are open again.
- **Test:** `SocketCallTest.discardsAllIdleSocketsAfterAReset`.
