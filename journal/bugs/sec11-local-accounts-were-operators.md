# SEC11: every local account was an operator of a loopback cluster

- **Found by.** An independent model-run review.
- **Symptom.** On a shared login machine, any account could drop releases, and make the cluster load any file that the cluster's account can read: over HTTP, RPC, or by writing the metadata.
- **Options.** A token file for HTTP would break the owner's curl, pyvo and browser. Node credentials by default would cost TLS on every call, need a stop of all nodes, and not cover nodes that are started by hand. `/proc/net/tcp` walks the whole connection table for each read.
- **Fix.** A node without credentials asks the kernel who owns the peer's socket, with one `sock_diag` lookup for each connection. The RPC, metadata, election and quorum ports close connections of accounts other than the node's and root. Over HTTP, such an account is the user `local:UID`. A closed socket reports the user ID 0, so it is refused by its missing inode.
- **Limit.** Only servers check their peers: while a node is down, another account can listen on its port. A tunnel or proxy has the role of the account that runs it. The kernel needs `CONFIG_INET_DIAG`.
- **Test.** `LocalAccountsTest`, which tries every listening port of every node. It needs root.
