# A digest mismatch during a catch-up was a false positive

**Found by.** A power-loss test of 40f409c5 on three machines. After all three had lost power, member 2 logged
`First digest mismatch on txn` for 0x300000014 while it caught up. Clients lost nothing.

**Cause, from the source of ZooKeeper 3.9.6.** A leader serializes its tree under writes, so the snapshot is fuzzy. A snapshot file ends with
a zxid before which `DataTree.compareDigest` checks nothing. The stream to a follower (`ZKDatabase.serializeSnapshot`) lacks it, so the
follower compares digests while its tree still has effects of later transactions.

## Proved
**The unexpected digest is the correct digest of the next transaction.** From a replay of member 0's log:

| zxid | transaction | digest after it | in member 2's message |
| --- | --- | --- | --- |
| 0x300000014 | creates one coordinator's lease | 935638535391 | expected |
| 0x300000015 | updates another coordinator's lease | 935853457014 | actual |

Of the 384 combinations of entry versions from 0x300000010 to 0x30000001b, only that one gives the actual digest.

| check | result |
| --- | --- |
| Member 0's log, from its snapshot 0x200000760 to 0x600000c11 | All 8,054 digests match; 206 records have none; no gap within an epoch |
| The three final trees, from each of the five snapshots | Equal in data, stat, ACL and children of 850 entries, sessions and ephemerals, except the local modification time of `/zookeeper/config` |
| 40 restarts of a follower, with 20,000 entries and four writers, in one JVM | A mismatch in 30 (read from `DataTree.firstMismatchTxn`); the tree equals the leader's after all 40 |
| 50,000 seeded histories replayed over a fuzzy snapshot, with multi transactions, ephemerals and closed sessions (a one-off program) | No `ReplayableTree` differs; 692 of ZooKeeper's own `DataTree` do |

## Inferred
Member 2's tree was correct from 0x300000015 on. It cannot be inspected, since the next catch-up replaced it 42 s later, so the equal final
trees show only that nothing spread. ZooKeeper logs only a tree's first mismatch as an error, and the digest omits the lists of children
([replay-loses-child-of-recreated-directory.md](replay-loses-child-of-recreated-directory.md)). But no entry was deleted
between 0x300000010 and 0x30000001b, where the member joined, and replaying an update is idempotent.

## Outcome
No product change. The message stays, because it would also report a real divergence. One limitation remains: after a false positive,
a real mismatch in the same tree logs no error.

`MemberCatchUpTest` runs three of those restarts, and compares whole trees. Its first workload kept rewriting twelve directories, and passed
40 restarts even without `ReplayableTree`, presumably because later writes repaired the entries. It now changes entries in sequence, and without that class
it failed at the first restart.
