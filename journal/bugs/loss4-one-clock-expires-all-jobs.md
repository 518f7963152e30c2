# LOSS4: one wrong clock expired every job

- **Found by** an independent model-run test of the metadata and job stores.
- **Symptom.** A machine started with its clock 30 days ahead, before the other workers. Its coordinator deleted all jobs and results.
- **Cause.** If all registered workers were in the coordinator's failure domain, one of them confirmed the clock that they share. A clock that was behind likewise gave new jobs a destruction time in the past.
- **Fix.** The coordinator's clock counts beside that of a worker of its failure domain or host only if the cluster knows no other domain. An independent model-run test of the first fix found the case of the host.
- **Cost.** A new coordinator refuses submissions with 503 until it reaches a worker of another domain. No job could complete in that time.
- **Test.** `ClusterClockTest.doesNotConfirmAClockByAWorkerOfItsOwnFailureDomain`, in both directions.
