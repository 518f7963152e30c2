# K11, second half: with one of three members dead, a restart of another stopped the store

**Found by.** The project's own records: it was a documented limit.

**Symptom.** The restarted member waited for the dead one, or for `metadata force-start`.

**Cause.** A restarted member cannot know whether its disk is current, so it compared logs with all members.

**Fix.** A member that is needed for the quorum and stops in order gives its final position to the others. They keep it in memory until
they accept another epoch. While they have it, nothing was committed since, so the member may vote again once some log reaches that
position.  After a crash no fix is possible without giving up the tolerance of an old disk. Member C sees the same in two histories. In
one, B is dead and A crashes and restarts. In the other, C is cut off, A and B acknowledge a write, B stops, and A returns with a copy
of its disk from the moment of the partition. A majority has kept its disks in both, and A's files are identical. Starting is right in
the first and loses the write in the second.

Two ways around that argument were considered, and neither is a fix. A and C could exclude B while it is absent, so that C has every
write. But C cannot tell a dead B from a cut-off one, so A and a returning B would then stop whenever C is cut off, although they are a
majority that has never restarted: the same outage after another pair of faults. A could keep its position outside its directory, such as in
shared memory. That does not survive the crash of a machine or container, and where it survives it can be an old copy too.

**Cost.** A member's shutdown waits up to 1 s for members that do not answer.

**Test.** `MemberRestartTest.restartsInTurnWhileOneMemberIsDown` and
`StartupPolicyTest.votesWithoutAMemberOnlyIfALogReachesTheRecordedShutdown`.
