# Open: K8, K17, K18 and K21

| ID | found by | cause | state |
| --- | --- | --- | --- |
| K8, K17, K18 | the project's own measurements | Cold code; no limit on a download's share of the link; queues beyond the peak rate. | Not attempted. They have no test, since each depends on a machine's speed. |
| K21 | the project's own records | The pairs are enumerated. | [Partly fixed](bug-k21-quadratic-queries.md). |

`KnownIssuesTest` has the tests that are expected to fail.

K24 is deliberate: without credentials a node listens only on loopback, where it cannot tell local accounts apart, and an operator is trusted with the nodes' files.
K33 was refuted by a run of the independent test of loads and file readers.
