# LOSS26: a submission was confirmed although its upload was only on drained workers

- **Found by.** A model's reading of the fix of HANG10; the test below reproduces it.
- **Symptom.** A coordinator that had left the membership stored an upload on two workers. Both were drained and wiped, and it then confirmed the job.
- **Cause.** A drain waits only for the pending writes of registered coordinators.
- **Fix.** Before and after the commit of a request with files, the coordinator reads the draining workers from the metadata store, and answers 503 if a file has no other holder.
  A holder that has restarted does not count either: an independent model-run test drained, emptied and undrained both.
  A drain that begins later finds the record. A result needs no such check, because the other coordinators take over the jobs of one that has left.
- **Cost.** Two small metadata reads for a request with files, and two for each file. It also gets 503 from a registered coordinator if all holders of a file begin to drain, stop or restart during the request.
- **Test.** `UnregisteredCoordinatorTest`.
