# CRASH3: long error messages exhausted the metadata store

- **Found by** an independent model-run test of the metadata and job stores.
- **Symptom.** Sixty jobs whose errors quoted a literal of 800 kB exhausted the heap of the members. With a longer literal the job stayed QUEUED and was planned again every second.
- **Cause.** The whole message went into the job's record, and a refused commit of the phase ERROR only restarted the job.
- **Fix.** A record keeps the first and last 1,000 characters; a list of unavailable chunks, whose length no user controls, stays whole. If the store still refuses the commit, the job ends with a fixed message.
- **Cost.** The middle of a long message is lost.
- **Test.** `JobCommitTest.shortensAnErrorThatQuotesALongLiteral` and `endsAJobWhoseErrorCannotBeStored`.
