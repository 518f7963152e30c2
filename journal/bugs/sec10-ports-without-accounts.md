# SEC10: accounts did not protect a node's other ports

- **Found by:** an independent model-run test of a loopback cluster with accounts.
- **Symptom:** During the warm-up, a second TAP port made every local caller an operator. The RPC and metadata ports were open too.
- **Cause:** All those ports are protected by the node credentials, which accounts on loopback did not require.
- **Options:** A token for the warm-up would leave the other ports open. Checking a peer's user ID works only on Linux, and members and workers do not know of the accounts.
- **Fix:** A coordinator with accounts refuses to start without `--credentials`, and then reaches only nodes that have them. `cluster start` creates them for a
  local cluster with accounts. The warm-up already has its own whenever its node has any.
- **Cost:** Such clusters use TLS between nodes, and need one stop of all nodes to change to it.
  An empty member with TLS took 37 MB of heap instead of 17 MB, which `HeapQuota` did not allow for. Without Netty's heap arenas it takes 28 MB, and ZooKeeper caches fewer responses.
- **Tests:** `SecuredServiceTest.refusesAccountsWithoutNodeCredentials` and `closesTheMetadataPortsToCallersWithoutNodeCredentials`.
