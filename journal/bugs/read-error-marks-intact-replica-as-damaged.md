# A transient read error marked intact replicas as damaged

- **Found by.** An independent model-run test of the core.
- **Symptom.** After 4 s of I/O errors during a scrub, the last live replicas of chunks were no source for repair. `cluster health` and a drain failed until their worker restarted.
- **Cause.** A read error counted as a checksum mismatch, and a damaged file is not read again.
- **Fix.** The file stays suspect, and is checksummed again with the backoff of a failed copy. Meanwhile it has a damage marker, does not count as verified, and is replaced from a peer if there is one.
- **Cost.** An unreadable file that cannot be replaced is read every 16 s. If it is surplus, the drain of its worker fails while a chunk is unavailable.
- **Test.** `ReplicaFileTest`.
