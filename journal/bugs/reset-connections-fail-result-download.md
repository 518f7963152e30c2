# Reset connections failed the download of a job's result

- **Found by:** the project's fault test, seed 702, once in 10 resets.
- **Symptom:** 503, "no live worker has an intact replica", although all three holders were reachable.
- **Cause:** `FailoverFileStream` tried each holder once, and each attempt used an idle connection that had been reset. Writes already retry.
- **Fix:** A holder whose established connection breaks is tried once more, after the others. Refusals and timeouts are not repeated.
- **Cost:** One more connection attempt for each holder that dies during a read, if no other holder answers.
- **Test:** `FailoverFileStreamTest`.
