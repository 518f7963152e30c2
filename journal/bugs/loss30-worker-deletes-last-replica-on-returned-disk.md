# LOSS30: a worker deleted the last replica of a moved chunk when its disk returned

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** The disks with all replicas of value-added chunks hung while their parents moved. They returned shortly before `repair.deletion_delay` ended, and the workers deleted those replicas.
- **Cause.** A moved replica whose files were missing at the last check of the sizes was deleted without a check of the other replicas.
- **Fix.** It counts as missing only after a new check, during which no disk has failed. A drain also fails while chunks are unavailable and a returned replica awaits its checksum.
  A second test found that a checksum during a short outage marked intact files as damaged, so that they were no source for repair and no drain waited for them. A file that cannot be found now counts as missing, and is checked when it returns.
- **Cost.** None.
- **Tests.** `ReplicaRepairTest.keepsLastReplicaOnDiskThatWasAbsentWhenItsDeletionWasDue`, `ReplicaFileTest`.
