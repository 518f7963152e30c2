# LOSS7: an aborted DROP TABLE removed its table

- **Found by** an independent model-run test of the metadata and job stores.
- **Symptom.** In 5 of 20 rounds the abort was acknowledged and the job was ABORTED, but the table was gone.
- **Cause.** The table's tombstone was a commit of its own, which checked neither the phase nor the epoch of the `DROP`. A paused former owner could send it too.
- **Fix.** One commit completes the job and writes the tombstone. Two other deletions that followed a commit with an unknown outcome, of an attachment and of a checkpoint, now happen only if the job is deleted or has ended.
- **Cost.** None; a `DROP` takes fewer commits.
- **Test.** `JobCommitTest.keepsTheTableOfAnAbortedDrop`, which holds the commit back as a pause would, and `keepsAnAttachmentWhoseCommitHasAnUnknownOutcome`.
