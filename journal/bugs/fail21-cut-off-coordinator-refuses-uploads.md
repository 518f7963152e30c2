# FAIL21: a cut-off coordinator refused jobs with an upload or a long query

- **Found by.** An independent model-run test, which saw it once.
- **Symptom.** 503, "stored in only 0 of 3 failure domains", while a peer reached every worker.
- **Cause.** Such a request is stored on workers before the job is created, and only synchronous queries were forwarded.
- **Fix.** The files of requests are written and read through the peer (`FileRelayClient`). A slow direct operation probes the workers, and moves to
  the peer once the partition is detected. Only bytes are forwarded: the coordinator that got the request creates the one record, so a statement
  still runs at most once. The job then moves to the peer like any other.
- **Cost.** One new service, which an earlier peer lacks; the answer is then 503 as before. The peer buffers each file on its disk.
- **Test.** `CoordinatorPartitionTest.acceptsJobWithUploadAndLongQueryWhileCutOffFromTheWorkers`.
