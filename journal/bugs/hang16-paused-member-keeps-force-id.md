# HANG16: a member that was paused during a forced start blocked a later restart of all members

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** The member rejoined without a restart. At the next restart of all members, they waited for an operator with equal logs and right clocks.
- **Cause.** A member took its leader's force ID only before it started ZooKeeper, so it kept that of an earlier forced start.
- **Fix.** A running member also takes the force ID of the leader that it follows.
- **Cost.** None.
- **Test.** `OmittedMemberTest.restartsWithAllMembersAfterItHasRejoined`.
