# WRONG15: a replaced upload gave an answer from neither table

- **Found by** an independent model-run test of the core.
- **Symptom.** A pending job whose upload was replaced returned 50 rows instead of 250, or declinations as `ra`. Ten replacements exhausted the heap of two coordinators (part of CRASH7).
- **Cause.** Uploads were appended. The planner took the first of a name and the executor the last, and all were loaded.
- **Fix.** An upload replaces that of the same name, whose file is deleted after the commit. Of duplicates that an earlier version stored, the last counts. The uploads of several requests together have the limit of one.
- **Cost.** One more field in a stored request.
- **Test.** `JobRequestTest.replacesAnUploadOfTheSameName`.
