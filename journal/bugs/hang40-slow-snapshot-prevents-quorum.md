# HANG40: a slow snapshot kept the members from forming a quorum

- **Found by.** An independent model-run test.
- **Symptom.** After the leader stopped, every election failed while a snapshot took over 3 s. One of a million jobs took 3.8 s.
- **Cause.** The fix of [snapshot-of-uncommitted-log.md](snapshot-of-uncommitted-log.md) moved the new leader's snapshot behind the followers' acknowledgment of its log. From then on they wait only `syncLimit`.
- **Fix.** A leader with followers takes no snapshot in an election; its log has everything. Replayed transactions count toward the periodic snapshot, so frequent restarts do not grow the log without a limit.
- **Rejected.** A longer `syncLimit` slows the detection of a dead leader. Pings during the snapshot need the leader's lock, which `startZkServer` holds. A background snapshot could capture the uncommitted transactions that ZooKeeper applies to the tree when the leader ends its role.
- **Tests.** `SnapshotScheduleTest`.
