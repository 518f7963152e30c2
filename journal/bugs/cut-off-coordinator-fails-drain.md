# A drain failed while a coordinator was cut off from the workers

- **Found by.** An independent model-run test of the fix of LOSS18.
- **Symptom.** The other coordinator moved everything, but the command failed and blamed the failure domains.
- **Cause.** It used the first coordinator's report, and needed a share of the jobs from every coordinator.
- **Fix.** It uses the report with the fewest unresponsive workers. A coordinator that has left its share to the others reports only its pending writes.
- **Cost.** While a worker does not answer, health and drain ask every coordinator in turn. Two new fields.
- **Test.** `ReplicaSafetyTest.drainsWhileFirstCoordinatorIsCutOffFromWorkers`.
