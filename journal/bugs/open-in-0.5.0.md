# Open bugs without a file of their own

Independent model-run tests found these. The causes are from reading the code, and no fix has been tried.

| ID | cause | test that is expected to fail |
| --- | --- | --- |
| FAIL45 | An export puts the tables' directories beside its manifest. | `KnownIssuesTest` |
| FAIL46 | astropy compares a whole column of variable-length arrays with `TNULL`. | `test_arrays.py` |
| FAIL52 | A stored column keeps its `uploaded` flag, so results and table metadata declare different types. | `TapClientsTest` |

