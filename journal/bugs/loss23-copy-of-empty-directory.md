# LOSS23: without a release, a copy of an empty directory removed a failure domain

- **Found by.** A model's reading of [an earlier fix](clone-forgets-failure-domain.md); the tests below reproduce it.
- **Symptom.** A worker started from a copy of the empty directory of one that was down. The original's domain was forgotten, so jobs completed without it.
- **Cause.** A copy could not be told from a directory whose worker had a new default ID.
- **Fix.** While there is no release, each start stores a random token in the directory, and with its file's inode and status change time in the metadata store
  (`RenameDetector`). The former ID is forgotten only if all match. No copy keeps that time, and a disk image has an outdated token.
  The directory's inode did not suffice: an independent model-run test copied between the roots of two volumes, which have the same.
- **Limit.** A block-level image from the original's last run is identical to that worker on a renamed host, so it counts as that worker until the original starts again.
- **Cost.** One metadata write and one file, `skyshard-start`, at such a start. An empty directory that moves to another file system, or changes its owner, and gets a new ID leaves its former ID to be drained.
- **Tests.** `DirectoryIdentityTest.keepsFailureDomainOfWorkerWhoseEmptyDirectoryWasCopied`, `keepsFailureDomainOfWorkerWhoseFilesWereCopiedToAnotherVolume` and `keepsFailureDomainOfWorkerThatHasRunSinceItsDiskImage`.
