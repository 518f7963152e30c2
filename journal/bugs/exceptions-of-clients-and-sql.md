# The documented exceptions on clients and SQL

A model compared each with the docs and, where stated, the code or a run on two workers as processes. An exception is a bug if it allows a wrong result, a loss or a leak
under the default settings and the assumptions of docs/guarantees.md.

| ID | exception | verdict | reason or run |
| --- | --- | --- | --- |
| X2 | An isolated coordinator does not redirect requests with credentials, from a browser or through `public_url`. | Deliberate | By reading: the request is late or fails, and is never wrong. Clients drop credentials at a redirect to another host, and `/health/ready` tells the load balancer. |
| X4 | Cold processes can miss the 2 s limit. | Known issue K8 | Latency only. Not measured again. |
| X5 | The fault test's latency rule omits some lookups. | A limit of the test | It exempts their latency, not their answers. A killed or paused coordinator cannot answer. Lookups that name their release have no such reason, so their latency under faults is unchecked. |
| X6 | Overload and quotas refuse work; a scan fails after three exhausted heaps, or without disk space. | Physical limit | By reading: each is an error, and a refusal precedes any acknowledgement. |
| X7 | Downloads that fill the link delay lookups; `scan.idle_priority` can stall them. | Physical limit | Latency only, and the setting is off by default. Not measured again. |
| X18 | Some results differ from 0.1.0. | Deliberate | The changelog lists the changes. The old geometry and leading-zero rules were themselves wrong. |
| X22 | Ties give any valid answer; a 64-bit checksum compares reruns; some subqueries can fail on rows that an outer filter removes. | Deliberate | SQL leaves ties and the order of evaluation open, and the last case is an error, not a result. A checksum collision is random, as the assumptions allow. |
| X23 | Domain errors are NULL; `DECIMAL(p, s)` is a `DOUBLE`; `CHAR` lengths are ignored; no recursion, arrays, time zones or leap seconds. | Deliberate | Run: as docs/sql.md says. Recursion, arrays, `AT TIME ZONE` and second 60 are errors, and an offset is converted to UTC. The rule can surprise: `CAST(9007199254740993 AS DECIMAL(20, 2))` loses its last digit, while `DECIMAL(20, 0)` is exact. |
| X25 | `TABLESAMPLE` selects blocks. | Deliberate | That is what `SYSTEM` means. Run: five samples of 10% of 40,000 rows had 3,648 to 4,176. |
| X26 | A large running median failed; so does a query past a size limit. | A bug, fixed earlier; deliberate | k20-percentile-windows-beyond-memory.md. Run: a running median of 1,995,300 rows answers, and 100,001 `IN` values give an error that names the limit. |
| X29 | A Parquet file with large row groups is refused without free memory; the first range request waits. | Deliberate | By reading: an error or a delay, and the result remains available in parts. A range needs the file's length. |
| X38 | Operators see running queries; the query log is on disk; anonymous callers are one user. | Deliberate | `allow_anonymous` is off by default. Run: a node's files follow its umask, so with 022 every local account can read the query log. docs/security.md now says how to prevent that. |
| X39 | No lockout; revocation needs a restart; CSV keeps a leading `=`. | Deliberate | A lockout would let anyone lock out any user, and [SEC7](sec7-guessed-passwords-delay-sign-in.md) covers delays. Run: `=1+1` is returned as it is; escaping it would alter the result. |
| X42 | The fault test omits some requests and faults. | A limit of the test | It permits no behavior. docs/fault-testing.md lists the omissions. |
| X43 | 600 TB and eight-hour scans are predicted or simulated. | A limit of the measurements | It permits no wrong result or loss, and needs hardware that the project lacks. |
