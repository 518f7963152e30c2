# Open: FAIL1, FAIL15 to FAIL17, FAIL19, CRASH12, K8, K17, K18, K20 and K21

| ID | found by | cause | state |
| --- | --- | --- | --- |
| K8, K17, K18 | the project's own measurements | Cold code; no limit on a download's share of the link; queues beyond the peak rate. | Not attempted. They have no test, since each depends on a machine's speed. |
| K20 | the project's fuzzer | Each distinct frame is read from disk, up to a limit. | Not attempted. |
| K21 | the project's own records | The pairs are enumerated. | Not attempted. |
| FAIL15 | an independent model-run test of the planner's fixes | The remainder of CRASH2: a subquery that reads the one before repeats it. | An error before any task runs. |
| FAIL16 | the same test | The remainder of FAIL2: the guard of a subquery cannot read both inputs of an outer join. | An error, never a wrong answer. |
| FAIL17 | the author of the fix of CRASH2 | That fix evaluates a subquery for a superset of its rows once the exact input repeats 60 operators. | A regression, kept because CRASH2 ended every worker. A bound of 600 only moved it from the fifth subquery to the seventh. A shared input that counts once in the plan would remove it and FAIL15. |
| CRASH12 | an independent model-run test of the fix of CRASH9 | The accumulator of `ARG_MIN` and `ARG_MAX` copies its value for each frame. | Not attempted. |

`KnownIssuesTest` has the tests that are expected to fail.

K24 is deliberate: without credentials a node listens only on loopback, where it cannot tell local accounts apart, and an operator is trusted with the nodes' files.
K33 was refuted by a run of the independent test of loads and file readers.
