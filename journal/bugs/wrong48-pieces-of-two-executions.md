# WRONG48: a download combined pieces of two executions of a job

- **Found by:** an independent model-run test of downloads across metadata restores.
- **Symptom:** Parts and closed ranges from before and after a restore had duplicate and missing rows, with status 200 or 206. So did `curl -C -` after a second restore. `If-Match` was ignored.
- **Cause:** Only a range with an open end was checked. The check compared the record's times with those of the latest restore, which forgot an earlier one. The listed URLs of parts named no execution.
- **Fix:** `ResultIdentity` checks every range and part. A job's ID carries the generation of the metadata store, so any recovery since its creation counts. Listed URLs name the execution and the encoding. A false `If-Match` gets 412.
- **Options:** `RESULT_ID` could have included the encoding, but a coordinator of 0.4.0 would then refuse whole parts during a rolling upgrade. So `ENCODING` is a parameter of its own.
- **Cost:** After a recovery, ranges and parts of all earlier jobs need those parameters, also if the job never ran again.
- **Regression:** A second independent test found that a plain restart of all members, which also replaces the generation, refused every earlier job's ranges. The check now also needs a recorded recovery.
- **Not covered:** After a start from old directories, until a worker's report proves it.
- **Tests:** `JobFileCollectionTest.keepsWhatOnlyNewerMetadataLists`, `AsyncQueryTest.refusesToResumeAnUnidentifiedResultAfterARecovery` and `evaluatesIfMatch`, `ResultDownloadTest.refusesToResumeAnUnidentifiedParquetFileAfterAnUpgrade`.
