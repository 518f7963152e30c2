# K8, K24 and K33

| ID | found by | cause | state |
| --- | --- | --- | --- |
| K8 | the project's own measurements | A new JVM has not compiled its code yet. | Open. Failing `/health/ready` during the warm-up would turn seconds of slow lookups into a longer outage after a restart of all nodes. |

K8 has no test, since it depends on a machine's speed.
In one of seven survey days on cold nodes of 1 GB, at a load average of 113 on 32 cores, 13 lookups exceeded their 10 s deadlines and failed with "no reachable replica of the ID index". That was not reproduced.

K24 is fixed as [SEC11](sec11-local-accounts-were-operators.md).
K33 was refuted by a run of the independent test of loads and file readers.
