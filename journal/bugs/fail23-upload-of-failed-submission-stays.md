# FAIL23: the upload of a failed submission stayed on a worker

- **Found by.** A model's reading of [an earlier fix](refused-uploads-stay-on-disk.md); the tests below reproduce it.
- **Symptom.** An upload stayed for ever if its worker was down when the submission failed, the coordinator crashed, or the job's record was refused.
- **Cause.** Files were written before any record existed, and only a record leads to a deletion.
- **Fix.** A submission that needs files first commits an unlisted record that expires after an hour (`SubmissionPlaceholder`). One compare-and-set
  turns it into the job or into a tombstone, so no acknowledged job loses its upload. `JobRemover` deletes the files, and waits for workers that are down.
  A user without an allowance is refused before any write. An update of a pending job marks the record first, so the job's deletion asks every worker.
- **Not chosen.** Deleting directories that have no record would destroy personal tables after a restore, or on a start with the wrong store.
- **Cost.** One more metadata commit for a request with uploads or over 16 KiB of parameters, and one new field of the record. Files that earlier versions left stay.
- **Test.** `FailedSubmissionTest`.
