# A resumed load staged its release on the first worker that registered

- **Found by.** An independent model-run test of loads during a restart of all nodes.
- **Symptom.** A load with `--replication 3` was STAGED with one replica, although three domains were up. Destroying that worker before the repair lost chunks.
- **Cause.** An attempt keeps the workers with which it began, and staging accepted any replica count.
- **Fix.** An attempt that began with one failure domain is repeated if workers of others answer at its end, or register while staging waits for them.
- **Cost.** One more attempt, also when a second domain joins a new cluster during a load.
- **Remaining.** An attempt with two of three domains stages two replicas. One replica is staged if the other workers are still registered from
  before the restart, and first answer during the 10 s for which the write of the manifest waits. Repair adds the rest, and health fails until then.
- **Test.** `LoadJobTest.stagesInSeveralFailureDomainsIfWorkersRegisterDuringAttempt`. The check in `ReleaseStager` has no test.

What remains is the known issue LOSS22.
