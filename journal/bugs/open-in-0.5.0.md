# Open bugs without a file of their own

Independent model-run tests found these. None has a test that is expected to fail.

| ID | symptom | cause |
| --- | --- | --- |
