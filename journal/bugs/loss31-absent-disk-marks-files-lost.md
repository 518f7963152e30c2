# LOSS31: files on an absent disk counted as lost, and were neither repaired nor drained

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** The disks of both holders were unmounted for a while. Health reported intact tables as lost, also afterwards. They were not repaired when a holder died, and drains succeeded without them.
- **Cause.** A worker did not say that a file may be on a failed disk if that was its only disk, or until its next write probe had failed.
- **Fix.** Any disk that is not writable counts as failed, and so does one whose `tmp` directory cannot be found at the time of the request.
- **Cost.** Two `stat` calls on each disk for a check or deletion of a file, and for a status request. A file that is really lost now also blocks the drain of a holder whose disks are all read-only, until it is restarted with an empty one.
- **Test.** `ReplicaRepairTest.countsNoFileAsLostWhileOnlyDiskOfItsHolderIsAbsent`.
