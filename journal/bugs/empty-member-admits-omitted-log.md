# An empty member let an omitted log win after a restart

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** After two forced starts, the first on a fast clock, all members restarted, and one of the second had lost its disk. The omitted log led, and confirmed writes moved to `replaced/`.
- **Cause.** The members waited only if a whole quorum had the other force ID.
- **Fix.** An empty member counts toward that quorum.
- **Cost.** With correct clocks the same states also wait for an operator, since the members cannot tell the two cases apart.
- **Test.** `MemberIdentityTest.waitsIfEmptyMemberMayHaveFollowedLaterForcedStart`.
