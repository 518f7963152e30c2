# LOSS22: a load staged fewer replicas than its usable failure domains allowed

- **Found by.** A model's reading of [an earlier fix](resumed-load-stages-one-replica.md); the tests below reproduce it.
- **Symptom.** With three domains up at the commit, a load that had begun with one or two staged one or two replicas of three.
- **Cause.** Staging had two rules of its own. Both covered only one domain, and both ran before the workers that were starting could answer.
- **Fix.** Staging applies `ReplicaPolicy.isSafe` before the verification and again at the commit, to the workers that the load can use at that moment.
  Every other known worker counts as down, so one domain of several is never enough. A refusal starts another attempt, which reuses the finished units.
- **Not changed.** A load still completes in two of three domains while the third is down, as a job does. That is safe, and repair adds the third replica.
- **Cost.** One more attempt when a domain returns during a load. With two domains, a load stops if the only worker of one is read-only or hangs, until it is drained.
- **Tests.** `LoadJobTest.stagesInAllFailureDomainsIfWorkersBecomeUsableDuringStaging`, `ReplicaRepairTest.stagesInOneOfTwoFailureDomainsOnlyIfTheOtherIsDrained`.
