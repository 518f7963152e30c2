# HANG11: a metadata member with a hung disk was reported as healthy

- **Found by.** An independent model-run test of the operator's tools.
- **Symptom.** `metadata status` showed the member as `following`. The documented restart of another follower then stopped the store for as long as the disk hung.
  With a hung leader, `metadata backup` waited without a message.
- **Cause.** Nothing watched a member's disk, and its phase was ZooKeeper's. The restarted member therefore left the election to the hung one.
- **Fix.** `MemberDiskMonitor` probes the disk with the workers' watchdog. After 10 s the member reports itself as unreachable, with the cause, until
  the write returns. After `disk.timeout` it exits, so that a leader is replaced. Only a write of one byte is timed, so a slow disk ends no member.
- **Limit.** A hang is invisible for its first 10 s. A member that stops in that time is a second failure, as in K11.
- **Cost.** A synchronous write every 1.7 s, in the new directory `skyshard-probe`. A member whose disk stalls for longer than `disk.timeout` must be started again, unless it is the only one.
- **Test.** `HungMemberDiskTest`.
