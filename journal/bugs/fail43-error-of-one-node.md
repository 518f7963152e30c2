# FAIL43: one node's own error failed queries

- **Found by:** an independent model-run test with a full temporary directory, and with paused nodes of 0.3.0.

| cause | fix | test |
| --- | --- | --- |
| A worker's INTERNAL or INVALID_INPUT error ended the query, although it came from a missing library or an [outdated worker](fail39-paused-old-node.md). | Tasks and index requests try other nodes, and fail at the third such error or when no node remains. | `SimulationTest.failsAJobOnlyIfOtherWorkersRepeatAnError`, `IdLocatorTest` |
| Zstandard, Snappy and Brotli unpacked their libraries at first use, in class initializers that are never repeated. | `NativeCodecs` loads them at the start, from the temporary directory or else the data directory. | `LocalFaultTest` |
| The check of column types and the takeover of a load counted only registered nodes. | Both use `Membership.listUnstoppedNodesBelow`, as new loads do. | `ColumnFormatsTest` |

- **Option not taken:** A node that can load the libraries from neither directory could refuse to start. It would then not serve with a full disk, so it logs a warning, and its failed tasks move.
- **Cost:** A defect that fails on every worker runs up to three times before the query reports it.
