# LOSS29: a running member overruled a forced start on a slow clock

- **Found by.** A model's reading of the forced start; the tests below reproduce it.
- **Symptom.** A second forced start omitted a member that was paused or cut off, and got a lower epoch than the first, because a clock was wrong. The member returned
  without a restart and stayed `electing`. It won the next election, and the writes since the second forced start were moved to `replaced/`.
- **Cause.** Forced starts were compared only when a member started.
- **Fix.** A running member stops voting and repeats the startup checks if a majority serves a lower epoch than its own, or if its log follows a forced start and a leader has the epoch of another that it was not part of.
  An independent model-run test of the first version found that a further forced start then discarded a log without a copy, and could choose the stale one.
  `force-start` now refuses members that follow different forced starts, and a member keeps a copy of a log that an earlier one has omitted.
- **Cost.** After two forced starts, if the leader fails before the omitted member returns, the members wait for an operator. The second rule sees only epochs that are more than 500 apart.
  Nor does it cover a member that returns during the forced start's own election.
- **Tests.** `OmittedMemberTest`, `MemberIdentityTest.followsNoRunningMemberThatLaterForcedStartWithLowerEpochHasOmitted`, `refusesForcedStartThatWouldChooseBetweenTwoEarlierOnes`,
  `keepsOmittedLogAtTheNextForcedStart` and `runningMemberFollowsTheFirstForcedStartWithoutAnOperator`.
