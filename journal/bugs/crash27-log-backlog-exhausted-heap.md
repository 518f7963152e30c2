# CRASH27: a member whose disk hung exhausted its heap

- **Found by:** an independent model-run test that blocked the leader's file system under load.
- **Symptom:** The leader exited after about 1,400 jobs, before `disk.timeout`.
- **Cause:** The other members kept committing, and ZooKeeper queues each transaction for the local log without a limit. A follower does the same.
- **Fix:** A member ends its role once the committed transactions that it has not synced exceed 1/32 of its heap and the oldest has waited 2 s (`LogBacklog`).
  They were committed without it, so the others are a quorum. It rejoins when its log is written.
- **Cost:** Each committed transaction is serialized once more, for its size.
- **Test:** `LogBacklogTest`.
