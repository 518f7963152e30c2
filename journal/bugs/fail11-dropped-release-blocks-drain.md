# FAIL11: a dropped release that a job still read blocked a drain

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** The drain failed after 30 s, and named a false cause.
- **Cause.** The units of a dropped release were counted, but not moved.
- **Fix.** They move off draining workers like those of any release.
- **Cost.** Copies of data that will be deleted.
- **Test.** `ReplicaRepairTest.drainsDroppedReleaseThatIsStillPinned`.
