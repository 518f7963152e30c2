# A process could take its ports from the block of a running local cluster

**Found by** reading `Ports`, after `MemberDamageTest` had once failed with "Address already in use". That run's log is lost and the failure did not repeat,
so this is a possible cause and not a proven one.

**Ruled out.** The ports are below the ephemeral range, and live JVMs never share a block. A closed `RpcServer` frees its port at once: 58,896 restarts
on one port had no failure. Ten minutes of member restarts under writes had none either; only the quorum port stayed bound after `close`, for up to 8 ms, and ZooKeeper retries that bind.

**Cause.** The nodes of `cluster start` outlive the command, and with it the reservation of their block. Another process could reserve the block, and take the ports of a node that was restarting.

**Fix.** A block with any bound port is reserved only if 500 attempts find no other. A cluster whose nodes are all stopped still has no protection.

**Cost.** 119 more binds, once in a process.

**Test.** `PortsTest`.
