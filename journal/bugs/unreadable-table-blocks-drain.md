# A table with an unreadable list of parts blocked every drain

- **Found by.** An independent model-run test of the fix of HANG6.
- **Symptom.** After a restore, a table that had been dropped since the backup, and of which one holder was dead, blocked the drain of a worker that never held it.
- **Cause.** While a holder of the list might return, the table counted for every worker.
- **Fix.** A live worker is asked whether it has any file of that job.
- **Cost.** One request for each such job and poll.
- **Test.** `ReplicaSafetyTest.drainsWorkerThatHasNoFileOfTableWithUnreadableListOfParts`.
