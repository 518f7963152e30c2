# wget joined two executions of a synchronous query

- **Found by:** an independent model-run test of the clients, with a worker killed during a transfer.
- **Symptom:** wget exited with 0. Its file had the right length, but a fifth of its rows twice, and lacked as many.
- **Cause:** wget repeats a broken transfer with `Range: bytes=N-`. The service ignored the header and ran the query again. wget then skipped N bytes of rows in another order.
- **Fix:** Such a request gets 409 before it runs. Status 416 would not do, since wget takes it for a complete file.
- **Tests:** `SyncQueryTest.refusesToResumeAResult`.
