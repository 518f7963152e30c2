# A long download broke during a rolling restart

- **Found by.** An independent model-run test of the fixes of LOSS1 and FAIL5.
- **Symptom.** A download failed although no worker was down. The deletion of surplus replicas (FAIL5) made that more likely.
- **Cause.** A download kept the holders that the record named when it began, and each stream kept the processes that were live
  when it was opened.
- **Fix.** When the known holders of a block have failed, the stream reads the membership again, and a download also reads the
  record again (`ResultLocations`).
- **Cost.** One metadata read before a download fails.
- **Test.** `ReplicaSafetyTest.continuesDownloadAfterAllItsHoldersAreReplaced`,
  `ReplicatedFilesTest.continuesStreamOnHolderThatHasRestartedSinceItWasOpened`.
