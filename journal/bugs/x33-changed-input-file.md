# X33: a load could reuse work from a file's earlier contents

**Found by** a model-run review of the documented promises.

**Symptom and cause.** A unit's fingerprint had only the file's size and modification time, which `cp -p` and `rsync -t` can keep while the contents change.

**Fix.** It also has the status change time, which no program can set. The load's own identity omits it, so that a load of an earlier version, or on a
coordinator with its own copy of the files, still resumes; it then repeats its units. A checksum would need another pass over all input.

The coordinator compares that time again before staging, and repeats the attempt for the files whose time has changed. A repeated command for a staged release
fails if a file's status changed after the staging began.

An independent model-run test found that this check ignored a file whose size or modification time changed after the workers had read it, so its old rows were staged.
That is now the same error as earlier in the load. A file that is deleted after it was read is no error.

**Cost.** One more `stat` of each file. `chmod`, a new hard link or an upgrade makes a load repeat work, and after staging makes the repeated command an error.
The last check compares the file server's clock with the coordinator's. A change to a worker's private copy of a file is seen only by size and modification time.

**Tests.** `InputSplitsTest.distinguishesContentsOfEqualSizeAndModificationTime`, `ReleaseLoadTest.noticesAChangeThatKeepsSizeAndModificationTime`, `failsIfAFileIsReplacedAfterItWasRead` and `readsAReplicatedFileAgainThatChangedAfterItWasRead`.
