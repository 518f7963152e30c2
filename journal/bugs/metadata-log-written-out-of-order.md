# Refuted: a log whose last writes reach the disk out of order loses acknowledged writes

**Suspicion.** After a power failure, any subset of the sectors since the last sync may be on the disk. Intact records after a hole could be replayed, or the
records before it discarded.

**Result.** Neither happens. In 50 seeded subsets, recovery kept a prefix that included every synced record, and left no record after it in the files.
The sectors were zeroed in a copy of a stopped member's log; no real power was cut.

**Remaining cost.** An intact record after a hole cannot be told from later damage to acknowledged writes, because the log does not record its syncs.
If that happens on a majority, and no member has those records, the store waits for `metadata force-start`, as [loss9-torn-metadata-log.md](loss9-torn-metadata-log.md) decided.

**Test.** `MemberDamageTest.keepsSyncedPrefixOfLogWhoseLastSectorsWereWrittenOutOfOrder`.
