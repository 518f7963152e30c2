# A resumed load staged its release on the first worker that registered

- **Found by.** An independent model-run test of loads during a restart of all nodes.
- **Symptom.** A load with `--replication 3` was STAGED with one replica, although three domains were up. Destroying that worker before the repair lost chunks.
- **Cause.** An attempt keeps the workers with which it began, and staging accepted any replica count.
- **Fix.** An attempt that began with one failure domain is repeated if workers of others answer at its end, or register while staging waits for them.
- **Cost.** One more attempt, also when a second domain joins a new cluster during a load.
- **Remainder.** [LOSS22](loss22-load-stages-too-few-replicas.md), whose fix replaces this one.
- **Test.** `LoadJobTest.stagesInSeveralFailureDomainsIfWorkersRegisterDuringAttempt`.
