# A copy of an empty worker directory made the cluster forget a failure domain

- **Found by.** An independent model-run test of [an earlier fix](renamed-empty-worker-stops-jobs.md).
- **Symptom.** A worker started from an early copy of the directory of one that was down. A personal table was then committed in one of two domains.
- **Cause.** The former ID of an empty directory was always forgotten, although the worker of that ID may have stored files since the copy.
- **Fix.** It is forgotten only while the cluster has no release. Afterwards every worker stores a manifest, so a renamed worker is not empty.
- **Cost.** If an empty worker is renamed while down and a release is loaded meanwhile, writes can wait for its former domain until its ID is drained. The error names it.
- **Remainder.** A cluster without any release: [LOSS23](loss23-copy-of-empty-directory.md).
- **Test.** `ReplicaRepairTest.keepsFailureDomainOfWorkerWhoseEmptyDirectoryWasCopied`.
