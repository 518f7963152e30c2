# LOSS29: a running member overruled a forced start on a slow clock

- **Found by.** A model's reading of the forced start; the tests below reproduce it.
- **Symptom.** A second forced start omitted a member that was paused or cut off, and got a lower epoch than the first, because a clock was wrong. The member returned
  without a restart and stayed `electing`. It won the next election, and the writes since the second forced start were moved to `replaced/`.
- **Cause.** Forced starts were compared only when a member started.
- **Fix.** A running member stops voting and repeats the startup checks if a majority serves a lower epoch than its own, or if a leader has the epoch of a forced start that it was not part of.
- **Cost.** If the leader fails before the omitted member returns, the members wait for an operator. The second rule sees only epochs that are more than 500 apart,
  so a running member that the later of two forced starts within 500 s omits keeps no copy of its log. Nor does it cover a member that returns during the forced start's own election.
- **Tests.** `OmittedMemberTest`, `MemberIdentityTest.followsNoRunningMemberThatLaterForcedStartWithLowerEpochHasOmitted`.
