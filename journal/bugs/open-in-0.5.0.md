# Open bugs without a file of their own

Independent model-run tests found these. The causes are from reading the code, and no fix has been tried.

| ID | cause | test that is expected to fail |
| --- | --- | --- |

