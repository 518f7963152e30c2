# K10, K11, K15 and K19: limits of availability that no change can remove

**Found by** the project's own fault tests, after which each was written into the guarantees. K10 and K11 are arguments; K15 and K19 were also run.

**K10: a coordinator that reaches no node cannot redirect every request.** It holds no rows, so only another server can answer. HTTP clients drop their credentials on
a redirect to another host, browsers confine a script to its origin, and behind `public_url` no other address is reachable. Putting credentials into the
redirect's URL would leak them. Only the client or its load balancer can choose another coordinator, for which `/health/ready` fails.

**K11: without a quorum, unqualified names fail after the lease.** A coordinator cannot tell a store without a quorum from a partition behind which a quorum has published
a new release. Answering from the release that it last knew would break the promise that no query defaults to an older release once `publish` has returned. Queries that name their release are answered.

**K15 and K19: a result needs two failure domains.** With two domains up, a job either waits for a third or completes with two replicas, which are unreadable while both
are down; it completes, and the third replica follows when a domain returns. With one domain up of several, completing would acknowledge a result that one fault
destroys, so the job does not complete. Any number of replicas is unreadable while all its holders are down; nothing is lost in either case.

A run with three workers agreed, except that such a job does not wait for ever:

| workers up | outcome |
| --- | --- |
| 0 and 1 | A job completes on both. Health fails. |
| only 2 | Its download gets 503, and health reports the job. Synchronous queries are right. A new job is still EXECUTING after 40 s. |
| 0 and 2 | The new job completes within 3 s, including the worker's start. The first result is right, and gets its third replica. |
| only 2, for long | A job ends in ERROR after 320 s, and names the workers to start or drain. After their drain, jobs complete. |
