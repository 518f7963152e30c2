# K26: a forced start and a restore lose later writes

**Found by.** The project's own records: both were documented limits.

**Symptom.** Writes that only the omitted members had, or that followed the backup, are unknown afterwards. A 0.1.0 member that had had
a full disk held a log with a torn record in its middle.

**Cause.** Both commands exist for the case in which no reachable disk has those writes, so no fix can recover them. The alternative is
to wait, which the members do unless an operator decides otherwise.

**Fix.** Neither command destroys anything now. An omitted member that returns keeps its log in `replaced/`, and cannot overrule what
was acknowledged after the forced start. A directory from before a restore is refused and left unchanged. A torn record in the middle
of a log is detected as a gap, so that member gets the rest from the others; if a majority has such a gap, the members wait.

**Cost.** See LOSS9 and LOSS10.

**Test.** `MemberIdentityTest.waitsIfAMajorityIsEmptyAndKeepsLogsThatAForcedStartOmitted`, `omittedMemberDoesNotOverruleAForcedStart`
and `refusesDirectoryFromBeforeARestore`, and `MemberDamageTest.waitsIfAMajorityHasAGapAndKeepsItsFiles`.
