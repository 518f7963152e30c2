# LOSS15: two nodes could have one ID

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** Workers with `--dir /disk1/skyshard` and `/disk2/skyshard` got the same default ID, and results were unreadable after a
restart in another order. A coordinator with a worker's ID was sent its tasks.

**Cause.** A new process replaced any registration of its ID, and a directory did not record its node.

**Fix.** Each data directory stores its role, node ID and a random directory ID, which the registration carries. A process replaces
only an entry with its own directory ID. It waits for any other to expire, and exits if that does not happen. A directory with replicas
keeps its worker's ID, also on a renamed host, and is refused under another. Existing directories get their identity at the next start.

A model-run test of that fix found two gaps. A copy of a directory had its ID and displaced the running worker, so the registration now
includes the host and path. A refused worker that its supervisor restarted took the ID at the holder's next restart, so it is now refused
as soon as the holder answers, and the refusal is stored in its directory.

**Cost.** A node that restarts with an empty disk waits up to `metadata.session_timeout` for its former entry. Until it restarts, a
node of an earlier version can still be displaced by one of its role.

**Test.** `DirectoryIdentityTest.refusesTheIdOfARunningNode`, `replacesEntryOfItsPredecessorAtOnce` and
`refusesTheReplicasOfAnotherWorker`.
