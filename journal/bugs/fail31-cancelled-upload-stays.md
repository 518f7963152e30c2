# FAIL31: the upload of a closed request stayed on a worker

- **Found by.** An independent model-run test of the clients.
- **Symptom.** A client closed a synchronous `CREATE TABLE` while a worker synced its upload. The file stayed without a job.
- **Cause.** The worker renamed the file after the sync, when the coordinator had already deleted the job's directory and tombstone.
- **Fix.** The worker discards a received file whose call was cancelled during the sync. A file can still stay if the cancellation and the deletion both fall between that check and the rename.
- **Cost.** None.
- **Test.** `FailedSubmissionTest.discardsUploadThatIsCancelledDuringItsSync`.
