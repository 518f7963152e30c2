# LOSS11: a replaced member rejoined beside its replacement

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** Two processes followed as member 2. A partition then gave two leaders, and a completed job was lost.

**Cause.** ZooKeeper counts acknowledgments by index, and nothing compared the members' `--metadata` lists.

**Fix.** A member starts only if every member that answers lists its address at its index, and no other process answers there. A
running member asks twice a second, and leaves the quorum if the leader lists another address.

A model-run test of that fix moved the host name to the replacement, while the old machine still resolved it to itself. A member now also
asks the leader, or before an election every member, which process it reaches at that address
(`refusesMemberWhoseHostNameHasMovedToAReplacement`).

**Cost.** A replacement at a new address joins only after all members have the new list. A member that was replaced while it was cut
off, and not restarted, can follow until its next check.

**Test.** `MemberIdentityTest.refusesReplacedMember` and `leavesTheQuorumIfItWasReplacedWhileItRan`.
