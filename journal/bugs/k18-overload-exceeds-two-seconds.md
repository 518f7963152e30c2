# K18: lookups exceed 2 s in an overload

**Found by** the project's own measurements, at three times a coordinator's peak rate.

**Cause.** `QueryGate` used one duration of 10 s both for how long a burst may fill its long queue, and for how long a query may wait in it.

**Fix.** A query is refused, with status 503 and `Retry-After`, once it has waited 1.5 s. A burst that needs longer now loses its excess; before, all of it was answered late.

A process's first 10,000 queries keep the 10 s, since a new JVM catches up by itself; with 1.5 s, it refused 957 lookups of its first seconds at 1,000 per second.

The timeout passed the unit test, but not a real overload, in which no query ever timed out. The likely reason: virtual threads that block on the queue's monitor resume one at a time, each after a wait for a carrier.
The gate now hands its updates to whichever thread is applying one, and the hedging counters are atomic. A coordinator on one core of a busy machine was offered 3,000 single rows per second, once with each gate:

| gate | served | refused | p99 and maximum of the served in the query log, ms |
| --- | --- | --- | --- |
| the timeout alone | 53,917 | 435 | 3,375; 6,215 |
| also without blocking | 56,614 | 9,615 | 1,539; 2,243 |

Three causes remained:

| cause | fix |
| --- | --- |
| The gate saw only the coordinator's carriers, so a queue at the workers or in the transport grew without a limit. | `ConcurrencyLimit` adapts the number of executing lookups to their latency. A fixed limit was rejected, since lookups that wait for a dead replica would fill it. This one applies only while successful lookups are slow, and expires a second after the last. |
| For 10 s, the excess was refused only at its timeout. | The gate measures how fast a standing queue drains, and refuses on arrival what would wait over a second, or half a second if one user fills it. The first version ignored that users take turns, and refused a light user too. |
| Refusals were paced, for up to 12 s on one core. | Those beyond the rate wait 100 ms, which still slows a client that [repeats its request at once](../interactive-lane.md). |

Four workers were pinned to one core of a busy machine, where they served 500 to 800 queries per second, and were offered 2,500 of the mix. Single runs, from the query log:

| | served, of 30,000 | their median and p99, s | median and p99 of a refusal, ms |
| --- | --- | --- | --- |
| 0.3.0, which went on serving its backlog afterwards | 26,621 | 8.4; 20.0 | none |
| a limit that aims at a median of 400 ms | 10,325 | 2.7; 15.4 | 0; 1,502 |
| a mean of 250 ms, and no admission while most workers have 128 unanswered requests | 9,158 | 0.7; 2.9 | 0; 1,501 |
| **the same with 64** | 5,724 | 0.8; 2.6 | 0; 1,504 |

The second row passed the unit test. In reality so few lookups ended that the limit began late and expired again. The median also hid the queue, because
a lookup that finds an idle socket bypasses it. The machine's load average rose from 32 to 52 over the last three rows, so the counts are not comparable.
With the last row, a new cluster once failed 656 of its first lookups at 600 per second, so the first 10,000 queries are exempt from both limits.

**Open.** The 64 lookups that each worker is given before the gate closes, and the wait at the gate, can together exceed 2 s on slow workers.

**Tests.** `QueryGateTest`; its `keepsTwoSecondsInASuddenTenfoldOverload` is expected to fail.
