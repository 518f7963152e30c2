# A forced start on a slow clock was overruled by an earlier one

- **Found by.** A model's reading of the fix of K26; the test below reproduces it.
- **Symptom.** A second forced start omitted the only remaining log of a first, and its clock was behind. When all members next started together,
  the omitted log led, and the writes since the second forced start were moved to `replaced/`.
- **Cause.** Only their epochs, which come from clocks, ordered two forced starts.
- **Fix.** No election starts while a majority has one forced start and the log with the highest epoch has another. The members name the one to stop.
  They cannot decide alone, because the majority's forced start may also be the earlier one, if a member has returned with an old disk.
  A second cause showed in the project's CI: a member took the leader's force ID before it had caught up, and an interruption restored its
  former log under that ID. A log that is ahead of the leader's is now kept only in `replaced/` before the ID changes.
- **Cost.** The store is unavailable in that state until an operator acts. It needs two forced starts, and a wrong clock or an old disk.
- **Tests.** `MemberIdentityTest.waitsIfLaterForcedStartHasLowerEpoch` and `interruptedCatchUpDoesNotRestoreOmittedLogWithHigherEpoch`.
