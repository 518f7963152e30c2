# Health never succeeded with many stored files

- **Found by.** An independent model-run test of the fixes of LOSS1 and FAIL5.
- **Symptom.** With 1,500 intact jobs of 70 files each, six of six calls failed. This came with the fix of LOSS1.
- **Cause.** Each call checked the sizes of up to 1,500 jobs, however many files they had, and waited only 10 s for that.
- **Fix.** The sample ends after 3 s, and omits jobs of more than 500 files. A drain takes the counts of an unfinished sweep as
  progress.
- **Cost.** Files of a larger job that disappear from a running worker are found by the scrub, a read, or a missing file of a
  smaller job on that worker.
- **Test.** `MaintenanceIndexTest.samplesSmallJobsAndVerifiesAllJobsOfHolderThatLostAFile`.
