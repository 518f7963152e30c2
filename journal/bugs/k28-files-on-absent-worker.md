# K28: parts of a failed attempt stayed on a worker that was down

- **Found by.** The project's own records.
- **Symptom.** A worker that was down when a job was aborted kept its parts until the job's deletion, and for good if it was down then.
- **Cause.** Only registered workers were asked for unlisted files. A job without a result was never passed to `SurplusFileDeleter`.
- **Fix.** For a job with a failed attempt, the known workers that are down and not drained become former holders in its record or tombstone.
  Any later maintainer visits them when they return.
- **Cost.** While a worker is down, one more write for each such job. Its tombstone waits for the worker for up to 7 days, like any other's.
- **Test.** `ReplicaSafetyTest.deletesPartsOfFailedJobFromWorkerThatWasDownAtItsEnd`.
