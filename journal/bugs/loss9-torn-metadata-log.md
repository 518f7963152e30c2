# LOSS9: a torn last record discarded a whole log

**Found by.** An independent model-run test of the metadata and job stores.

**Symptom.** With one member down, a power failure tore the last record of the other two. The outdated member led, and all later writes
were deleted.

**Cause.** Every `IOException` of the replay meant "no data", and the quarantined files were deleted when the member joined.

**Fix.** A log counts up to its first bad record. If intact records follow, they show how far it went: when a majority is empty or has
lost transactions beyond the newest readable log, the members wait for `metadata force-start`. Damaged files are never deleted, and a
directory that an earlier version quarantined is read again. A file that cannot be opened fails the start instead of counting as
damage.

**Cost.** A tear of several records cannot be told from later damage. On a majority, or on the only member, it needs `force-start`,
which then loses only that tail.

**Test.** `MemberDamageTest.tornLastRecordCostsOnlyThatRecord`, `waitsIfAMajorityHasAGapAndKeepsItsFiles` and
`reopensDataThatAnEarlierVersionQuarantined`.
