# A forced start of a serving quorum let an omitted log win a later election

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** After two forced starts, the first on a fast clock, `force-start` was repeated while the quorum served. When the leader failed, the omitted member led, and confirmed writes moved to `replaced/`.
- **Cause.** The command let a member accept a forced epoch until it next joined a quorum, which for a serving member was after the next election.
- **Fix.** A serving member does not get that permission.
- **Test.** `MemberIdentityTest.followsNoOmittedMemberAfterForcedStartOfServingQuorum`.
