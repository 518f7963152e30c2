# HANG9: with TLS, the loss of the leader's machine blocked a follower

**Found by.** An independent model-run test of clients and security.

**Symptom.** Two of three members were alive, but one stayed `following` and no election took place.

**Cause.** The follower was blocked in a write to the dead leader. Closing a TLS socket waits for that write, and ZooKeeper closed it
on the thread that starts the election.

**Fix.** Followers and leaders close their quorum sockets on another thread (ZooKeeper's `closeSocketAsync` options).

**Cost.** None.

**Test.** `MemberRestartTest.closesQuorumSocketsWithoutWaitingForBlockedWrites` checks that the options take effect. The dropped
packets need root, and were tested on real processes only.
