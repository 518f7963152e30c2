# A planned stop of a coordinator counted as a crash of its jobs

- **Found by** reading the code for the cause of FAIL3.
- **Symptom.** Not observed: eight stops without progress in between would fail a job.
- **Cause.** A takeover could not tell a stop from a crash.
- **Fix.** It reads the record of planned shutdowns, as loads do.
- **Cost.** One read for each takeover.
- **Test.** `JobStoreTest.countsNoCrashForAnOwnerThatWasStopped`.
