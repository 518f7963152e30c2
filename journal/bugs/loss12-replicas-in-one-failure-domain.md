# LOSS12: all replicas of a chunk in one failure domain

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** After workers got a new `--failure-domain`, or after a load that lost a worker, health passed although stopping one
  rack made chunks unavailable.
- **Cause.** Domains were compared only when a replica was assigned. A load that lost a worker stored worker IDs as domains.
  Health counted replicas instead of domains.
- **Fix.** The planner moves replicas apart that share a present domain, which also repairs the placements of earlier versions.
  Loads store the real domains. Health applies `ReplicaPolicy` to each unit.
- **Cost.** Replicas move after a change of domains. One new field in the report.
- **Test.** `ReplicaRepairTest.reportsAndSeparatesReplicasInOneFailureDomain`,
  `LoadPlacementTest.keepsFailureDomainsAfterLosingAWorker`.
