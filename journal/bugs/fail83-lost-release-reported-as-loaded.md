# FAIL83: a lost release was reported as loaded, and a stopped node had no metric

- **Symptom.** After every replica of a file was lost, repeating the load reported the release as unchanged. `skyshard_node_up` vanished for a stopped node, so no alert on the value 0 could fire.
- **Cause.** The repeated load compared only its inputs. The metric listed only the nodes that answered.
- **Fix.** The repeated load fails if the last replication report has a unit without a replica. The metric covers the registered nodes, the workers that hold replicas, and every node that this coordinator has reported since its start.
- **Limits.** The report is periodic, so a load that is repeated right after the loss may still succeed. A node that was removed on purpose keeps the value 0 until the coordinator restarts.
- **Tests.** `LostReleaseTest`, and `GroupsTest.reportsNodesThatAreDown`.
