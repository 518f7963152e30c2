# K29 (HANG4): a job without disk space reported nothing for 400 s

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** With all disks within their reserves, a job was still EXECUTING after 400 s.
- **Cause.** An attempt retried for about 250 s, and the five minutes of retries of the job began only then.
- **Fix.** The five minutes count from the last progress, and no attempt starts that would probably end after them.
- **Cost.** None.
- **Test.** `ProgressTrackerTest`.
