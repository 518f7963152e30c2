# FAIL33 and FAIL34: wrong errors around outages

Each showed in one run of `82860a8e`, at a load average of about 110 on 32 cores. Neither lost data or gave a wrong answer.

| ID | found by | symptom | probable cause |
| --- | --- | --- | --- |
| FAIL33 | The fault test, seed 9702 | The only peer was killed 1.4 s after a coordinator's partition from the workers had ended. Within 0.5 s, five queries were redirected to that peer. | The coordinator had no answer from the workers yet, so it concluded that it reached no node. |
| FAIL34 | An independent model-written check of request histories | While three of four workers were down, two lookups got 503 after 15 s, with "the ID index is reachable, but did not answer". | Not traced. The error should name the unreachable shards. |

## Fixes
Neither run could be repeated, so the causes come from reading the code. `RouteSelectorTest` and `IdLocatorTest` construct them.

**FAIL33.** A peer counted as silent whenever its probes failed, also with a refused connection. That is an answer from the peer's host: the
network works, and the process has ended. A coordinator now redirects only to a peer whose probes have had no answer of any kind. A peer whose
machine loses power while no worker answers still looks like a partition, until it leaves the membership.

**FAIL34.** The error depended only on the last instant of the grace period, in which a shard could seem reachable in two ways:

- Its replica had just returned, and had the request for under 500 ms. The lookup now sums each shard's time without a reachable replica,
  and names the shard if that exceeds half of the period.
- The request was pending at a former process of a restarted worker. Requests are now tracked by incarnation, so the new process is asked.

A replica that had failed was also asked again only when no other request was pending, which could take 10 s. It is now asked every 500 ms.
