# LOSS11: a replaced member rejoined beside its replacement

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** Two processes followed as member 2. A partition then gave two leaders, and a completed job was lost.

**Cause.** ZooKeeper counts acknowledgments by index, and nothing compared the members' `--metadata` lists.

**Fix.** A member starts only if every member that answers lists its address at its index, and no other process answers there. A
running member asks twice a second, and leaves the quorum if the leader lists another address.

**Cost.** A replacement at a new address joins only after all members have the new list. A member that was replaced while it was cut
off, and not restarted, can follow until its next check.

**Test.** `MemberIdentityTest.refusesReplacedMember` and `leavesTheQuorumIfItWasReplacedWhileItRan`.
