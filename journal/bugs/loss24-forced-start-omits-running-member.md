# LOSS24: a forced start could omit a running member

- **Found by.** One failure of `MemberIdentityTest` on a loaded machine.
- **Symptom.** `metadata force-start` reached all three members, yet the two empty ones elected an empty store. The third kept its log and refused to join.
- **Cause.** Each member decided for itself which others were unreachable. Its polls fail at once while a channel waits to reconnect, so a member that had just started could look so.
  That is inferred from the log, in which both voted within 0.1 s of the command.
- **Fix.** The command names the members that it has reached, and a member applies the force only while it reaches them all.
- **Cost.** A member that the operator's machine reaches, but the others do not, must be stopped before a forced start. One additive field.
- **Test.** `MemberIdentityTest.forcedStartOmitsNoMemberThatTheCommandHasReached`.
