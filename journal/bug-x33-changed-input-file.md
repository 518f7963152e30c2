# X33: a load could reuse work from a file's earlier contents

**Found by** a model-run review of the documented promises.

**Symptom and cause.** A unit's fingerprint had only the file's size and modification time, which `cp -p` and `rsync -t` can keep while the contents change.

**Fix.** It also has the status change time, which no program can set. The load's own identity omits it, so that a load of an earlier version, or on a
coordinator with its own copy of the files, still resumes; it then repeats its units. A checksum would need another pass over all input.

**Cost.** `chmod`, a new hard link or an upgrade makes a resumed load repeat work.

**Still open.** A change that keeps size and modification time is not seen while one attempt runs, nor when the same release is already staged, where
the repeated command reports success. Drop the release first.

**Test.** `InputSplitsTest.distinguishesContentsOfEqualSizeAndModificationTime`.
