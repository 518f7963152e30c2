# A metadata member lost the entries of a directory that was recreated during a snapshot

**Found by.** Following up the error "First digest mismatch", which a member logged at most restarts under writes.

**The message itself is harmless.** A restarted member receives a snapshot that the leader serializes under writes, so it has the effects of
some later transactions. Unlike a file, that stream has no end marker, and ZooKeeper compares digests from the first replayed transaction on.
In ten restarts of a follower, with 20,000 entries and four writers, the message appeared ten times, and the final digests were equal ten times.
It is still logged, because the same line would report a real divergence.

**Equal digests did not mean equal trees.** The digest covers the map of paths, and not the lists of children. If `/a` is deleted, and `/a` and `/a/b` are
created, before the snapshot reaches `/a`, it has both. The replay in ZooKeeper 3.9.6 deletes `/a`, creates it without children, and skips `/a/b`, which is still in the map.
That member's listings then omit `/a/b`. Snapshots follow the lists, so by reading, the next one drops the entry, as does each member that copies this one.
`JobSweeper` deletes empty directories, and a later job creates them again; no loss of a job was observed.

**Fix.** `ReplayableTree` deletes an entry's children with it. Only a replay can find any, and the transactions that created them follow.
Never deleting directories would have avoided the sequence too, but leaks entries and does not help with the snapshots that exist.

| experiment | before | after |
| --- | --- | --- |
| Six restarts of a follower while four writers recreate directories | 20 of 955 children unlisted, some in each restart | 0 of 600 |
| 2,000 seeded histories, with transactions between the entries of a snapshot | 37 trees differ, all with the right digest | 0 |

**Also seen.** Without a permanent entry, ZooKeeper's own tree failed a replay with "Failed to fetch acls", after the only ACL had been given a new ID. Every store has `/barrier`, and with it the failure did not recur.

**Test.** `SnapshotReplayTest`, and `MemberDamageTest.keepsChildOfDirectoryThatWasRecreatedDuringASnapshot`.
