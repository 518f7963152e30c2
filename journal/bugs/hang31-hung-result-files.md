# HANG31: one hung replica of a result delayed every read of it

- **Found by:** an independent model-run test that paused a FUSE mount under one worker's result files.
- **Symptom:** No download of a job's result finished in 60 s, although two replicas were healthy. Scans of a personal table took 13 to 25 s, with a `query.progress_timeout` of 10 s.
- **Cause:** Each block chose a holder at random, waited at least 30 s for a silent one, and did not remember it.
- **Fix:** `FailoverFileStream` leaves a holder after 2 s of silence, plus 1 s for each 10 MB that it has to verify, and returns to it if the others fail.
  `SilentHolders` makes the node's reads try it last for a minute. If all holders are silent, a read waits as before, so overload is not multiplied.
  The first download then took 3.2 s, and the later ones 0.5 s.
- **Cost:** A read from a slow holder can be repeated on another. [HANG23](hang23-hung-disk-blocked-tasks.md) bounds the threads that stay blocked on the holder.
- **Tests:** `FailoverFileStreamTest.avoidsASilentHolderInLaterReads` and `returnsToASilentHolderIfTheOthersFail`.
