# Hedging lookups

## Problem
At 300 workers, ID lists had a p99 of 210 ms. A list asks the index and then the chunks, and waits each time for the slowest of up
to 50 workers. On one saturated machine, one-row lookups had a p99 of 58 to 60 ms against a goal of 50.

Requests were duplicated after a fixed 40 ms. Reading the code showed that it was often later: tasks were checked every 20 ms, each
reply from the index restarted the index's timer, and a third index replica was asked only after another 500 ms.

## A wrong guess: thread handoffs
A lookup crosses about a dozen threads, and each might wait for a scan thread's time slice. On two cores with two busy processes at
nice 12, a sleeping thread woke after 0.07 to 0.10 ms at the median and within 0.2 ms at p99 (Linux 7.3). A longer slice for
the busy processes, `SCHED_BATCH` and `SCHED_IDLE` changed nothing. So scan threads were not made to yield, and no handoff in the
servers was removed.

The safepoint log of a survey day is the likelier cause: the worker paused 239 times in 182 s, for 25 ms at the median, which is
more than 1% of the time. With one replica no hedge can hide that. The client's own handoffs were removed for another reason
([http-results.md](http-results.md)).

## Design
| choice | reason |
| --- | --- |
| The delay is the 95th percentile, between 4 and 40 ms. | It uses half of the budget of one duplicate in ten requests. |
| The percentile is tracked by multiplicative steps. | It needs one number, and a pause of seconds moves it no more than any late request. |
| One delay for each power of four of the estimated cost. | With one delay, the slowest 5% would always be the regional joins and long lists. |
| A cancelled request counts only if it was already late. | The losers of hedges would otherwise be missing from the samples. |
| A replica is passed over only while it ignores a probe. | Choosing the fastest replica for every request would spread each chunk's pages over three caches. That was not built. |
| Coordinators cache the locations of IDs, not their rows. | Frequent IDs then need one hop. A release never changes, so nothing is invalidated. |

## Result
Eight workers with three replicas on the shared machine (load 70 to 84), 400 queries a second for 15 s. Every 300 ms a random
worker was stopped for 150 ms. Two alternating runs of each build with the same client; p50 and p99 in ms:

| | before | after |
| --- | --- | --- |
| one row | 8.3, 56 and 7.2, 70 | 5.9, 32 and 6.6, 29 |
| ID list | 27, 109 and 37, 135 | 14, 61 and 17, 56 |
| cone | 7.9, 54 and 6.6, 62 | 7.0, 36 and 7.6, 31 |

The builds also differ in their executor and JVM options, and the changes were not measured separately. Cones do not use the
ID cache, and their median is unchanged, so their gain is most likely the hedging's.
