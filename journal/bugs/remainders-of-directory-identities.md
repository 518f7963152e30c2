# Remainders of LOSS1, LOSS6, LOSS10 and K26

**Found by** the author of those fixes, by reading. Each was then shown by its test.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A restart deleted a user's files in `tmp/` and `http/uploads/` of a used directory. | It emptied both. | A node deletes only `tmp/skyshard-*` and Jetty's `MultiPart*`. The first start after an upgrade also deletes the entries of `tmp/` that an earlier version named by a number. | `DirectoryIdentityTest.keepsOtherFilesInTheTemporaryDirectoryOfAUsedNode`, `ClusterLifecycleTest.deletesOnlyItsOwnUploads` |
| A member's directory that had been copied to a staging cluster, and came back by mistake, replaced the store. | A copy has the same store ID, and a higher epoch. | A directory records its quorum's addresses. No election starts while some directories come from other addresses and others do not. A member from other addresses that copies a leader keeps its log in `replaced/`. | `MemberIdentityTest.refusesCopyThatHasRunInAnotherCluster` |
| The log of an earlier forced start could overrule a later one that had omitted it. | Their epochs were random. | A forced epoch counts seconds. An independent model-run test showed that a second forced start within 1,000 s ran up to 28 hours ahead of the clock; it now takes the clock too. | `StartupPolicyTest.ordersForcedEpochsByTime`, `keepsRepeatedForcedEpochsBehindTheClock` |
| `cluster health` succeeded without checking the results of a 202bcee coordinator. | That version has no report on them. | While such a coordinator remains, the command compares the size of every replica of every job itself. | `ReplicaSafetyTest.auditFindsMissingReplicasWithoutACoordinator` |

**Cost.** If all members stop while only some have been restarted with new addresses, they wait until `skyshard-members` is deleted.
During an upgrade, health takes one request for each replica of a job's file.

**Not fixable.** If every member starts from an old copy of its directory, the members' files are those of a real earlier moment, so no
member can notice. It has the effect of a restore, and is outside the assumption that a majority keeps its disks. A copy that has
run in another cluster under the same host names and ports is not recognized either.

An independent model-run test found that a start still deleted `tmp/skyshard-metadata.backup`. It now deletes only names that a node creates (`DirectoryIdentityTest`).
