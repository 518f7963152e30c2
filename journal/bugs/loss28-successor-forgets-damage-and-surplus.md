# LOSS28: after a disk hang, a worker forgot damage and moved replicas

**Found by** a model's reading of the fix of HANG12; the tests reproduce both.

| symptom | cause | fix |
| --- | --- | --- |
| A file that had failed a read or its checksum counted as verified again. | The new reconciler knew only sizes and the markers on the responsive disks. | It inherits the names of its predecessor's suspect and damaged files. |
| A moved replica on a disk that had returned was no source for repair, and no drain waited for it, until a restart. | Directories were listed only once, during the hang. | They are listed again when a disk returns. |

**Cost.** One listing of each release's directory when a disk returns.

**Tests.** `ReplicaRepairTest.remembersDamageWhoseMarkerIsOnHungDisk` and `restoresUnitFromSurplusReplicaOnDiskThatHasReturned`.
