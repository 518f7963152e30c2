# Open bugs without a file of their own

Independent model-run tests found these. None has a test that is expected to fail.

| ID | symptom | cause |
| --- | --- | --- |

The fuzzer's queries of about 15 stages once kept restarting for minutes, with lowered thresholds and a worker killed every 3 s on an overloaded machine. The cause is unknown.
