# FAIL44: one failed link stalled and failed jobs

- **Found by:** an independent model-run test with firewall rules between the nodes.
- **Symptom:** Jobs ended with "could not read the output of stage 0 in 30 attempts" (status 400), or "stored in only 1 of 3 failure domains", after minutes.

| cause | fix | test |
| --- | --- | --- |
| A failed read does not show which end is at fault. The isolated worker's reads were charged to healthy holders, whose chunks then reran on it. A holder was given up only once, and only for one stage. | `FailedLinks` keeps the query's failed links, and all stages avoid a greedy vertex cover of them. A scan records a link only after the holder has passed a check, so a restart marks nobody. | `SimulationTest.completesAJobWhileOneWorkerIsIsolatedFromItsPeers` |
| All stages shared the limit of 30 rounds. | Each reading stage has its own, and the error has status 503. | `completesManySuccessiveExchangesWhileOneWorkerIsIsolatedFromItsPeers` |
| The output of an upload's routing exists only on the owner. | `UnreachableOwnerException` hands a job over after three rounds, and forwards a synchronous query. | `reportsARetryableErrorIfNoWorkerCanReadFromTheOwner`; the move itself was checked only with a firewall |
| A large partial was copied only from worker to worker. | After a failed or stalled copy, the coordinator reads and stores it. | `LocalFaultTest` |

- **Cost:** An avoided worker stays the last choice until the query ends, also if its link returns. Each query finds the failed links anew, which takes a timeout if packets are dropped.
  The isolated worker's part of a result passes through the coordinator.
