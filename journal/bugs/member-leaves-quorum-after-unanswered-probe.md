# A metadata member left the quorum because the leader stopped during a probe

**Found by** a run of all tests on a loaded machine.

**How it showed.** In a rolling restart that changed the spelling of the members' addresses, the second member left the quorum as if it had been replaced, and the store did not start again.

**Cause.** A running member asks a leader with another spelling which process it reaches. It took no answer, from a leader that was being restarted, for "not this one".

**Fix.** Only an answer counts. A starting member still requires one.

**Cost.** None.

**Test.** `MemberIdentityTest.staysInTheQuorumIfTheLeaderDoesNotAnswerAProbe`.
