# Open bugs without a file of their own

Independent model-run tests found these. The causes are from reading the code, and no fix has been tried.

| ID | cause | test that is expected to fail |
| --- | --- | --- |
| CRASH24, remainder | Each computed array vector may take an eighth of the heap without a reservation. Eight queries with four `ARRAY_SLICE` calls on a joined array exhausted workers of 1 GB. | none |
| FAIL40 | The query gate sheds load during a short stall. | `QueryGateTest` |
| FAIL41 | Each reset idle socket counts as a lost node. | `SocketCallTest` |
| FAIL43 | A node's local error is not retried elsewhere, and the check of column types ignores paused nodes. | `ColumnFormatsTest` |
| FAIL44 | Work is not moved away from a node that cannot reach its peers. | `SimulationTest` |
| FAIL45 | An export puts the tables' directories beside its manifest. | `KnownIssuesTest` |
| FAIL46 | astropy compares a whole column of variable-length arrays with `TNULL`. | `test_arrays.py` |
| FAIL51 | A fetch of the provider's keys has no deadline, and holds the cache's lock. | `JwtVerifierTest` |
| FAIL52 | A stored column keeps its `uploaded` flag, so results and table metadata declare different types. | `TapClientsTest` |

