# `cluster start` recommended a forced start, and killed the members that it needs

**Found by.** One observation in a model-run test, with a member gone for good.

**Cause.** By reading: the command left waiting members running only if all members answered. With one omitted by `--node`, it ran into its timeout of two minutes,
quoted the member's last log line, which names `force-start`, and killed what it had started.

**Fix.** A member without a process is not expected to answer. The command reports the reason after about 15 s, and leaves the nodes running.

**Test.** The second half of `ClusterLifecycleTest.namesEmptyMajorityAndLeavesMembersRunningForAForcedStart`.
