# Refused submissions left their uploads on the workers

- **Found by.** An independent model-run test of the fix of the disk reserve.
- **Symptom.** With one full worker, each submission got status 503 and left its upload on the other, until that was full too.
- **Cause.** Only a record led to a deletion, and a failed write has none.
- **Fix.** If a request's files cannot be written, the coordinator deletes them on all live workers. This precedes any commit that could refer to them.
- **Cost.** A call to every worker for each such file and submission.
- **Remainder.** The deletion was tried only once: [FAIL23](fail23-upload-of-failed-submission-stays.md).
- **Test.** `JobFilesTest.deletesOnlyTheReplicasOfRefusedUpload`.
