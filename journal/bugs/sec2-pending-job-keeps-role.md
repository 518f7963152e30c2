# SEC2: a pending job kept the operator role

- **Found by** an independent model-run test of clients and security.
- **Symptom.** A former operator read a release that was staged after her demotion, through an old pending job.
- **Cause.** The role was stored when the job was created.
- **Fix.** Starting a job stores the caller's present role, and planning withdraws the operator role from an account that has lost it. A user of the identity provider keeps the role of the starting request, since only a token shows it.
- **Cost.** None.
- **Test.** `JobRequestTest.runsAPendingJobWithThePresentRole`.
