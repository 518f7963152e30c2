# A failed forced start kept a member out of the quorum

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** `force-start` reached a restarted member and a follower, but not the leader, and failed. The member stayed `electing` after the partition.
- **Cause.** It had raised its accepted epoch, and rejected the leader's. The check for a majority with a lower epoch compared the current epoch.
- **Fix.** The check compares the accepted epoch, so the member stops voting and catches up.
- **Test.** `MemberIdentityTest.catchesUpAfterForcedStartThatServingMajorityHasIgnored`.
