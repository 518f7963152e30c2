# FAIL20: a resumed load failed if the workers started late

- **Found by.** An independent model-run test of the fix of FAIL3.
- **Symptom.** After a stop of all nodes, with the workers starting 80 s after the coordinator, the load failed with "no worker is reachable".
- **Cause.** The grace period after a planned stop existed only in the job that saw the stop.
- **Fix.** A resumed load begins with that grace period of 10 minutes, which starts only once an attempt has had a worker. A run of the control
  showed that a planned stop outside an attempt was missed too; workers now count as lost whenever they leave.
- **Cost.** Such a load retries twice a second meanwhile.
- **Test.** `LoadJobTest.waitsForWorkersThatStoppedOutsideItsAttempts`.
