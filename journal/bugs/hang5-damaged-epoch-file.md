# HANG5: a damaged epoch file blocked the restart

**Found by.** An independent model-run test of the metadata and job stores.

**Symptom.** After one flipped bit in one member's `currentEpoch`, no quorum formed, even with `force-start`.

**Cause.** The file has no checksum. The member counted as the newest and had to vote, ZooKeeper refused its directory, and the failed
start leaked its port.

**Fix.** The stored epoch counts only if both epoch files agree and no transaction is missing. Otherwise the last transaction gives it,
and the files are rewritten. A failed start releases its port.

**Cost.** None.

**Test.** `MemberDamageTest.ignoresDamagedEpochFile`.
