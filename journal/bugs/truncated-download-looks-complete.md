# astroquery saved a truncated result without an error

- **Found by:** an independent model-run test of the clients, with nodes killed during a download.
- **Symptom:** `Job.save_results()` wrote 107 of 189 MB of a CSV result, and raised nothing.
- **Cause:** Python's `http.client` takes an orderly close before the end of a `Content-Length` for the end of the body. A failure, or the coordinator's death, closed the socket in that way.
- **Options:** Chunks instead of a length would take the size away from every client.
- **Fix:** While such a body is incomplete, the socket has `SO_LINGER` 0, so that any close resets it, also the kernel's after a crash. The option ends before the last byte.
- **Not covered:** A proxy can turn the reset into an orderly close.
- **Tests:** `ResultDownloadTest.resetsTheConnectionOnlyIfABodyOfKnownLengthIsIncomplete`.
