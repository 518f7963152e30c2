# A coordinator behind a partition

## Problem
A coordinator that reached no worker failed every lookup after the 15 s grace period, until the link healed. Jobs already
moved to a peer, but a pyvo user has one URL and synchronous queries. The fault checker excused these errors, so its runs
did not show the gap.

## Options
| option | verdict |
| --- | --- |
| Relay each worker RPC through a peer | Not built. It needs a timeout for each worker before it can switch, and does not help when the quorum is unreachable too. |
| Proxy the HTTP request to a peer | Not built. A waiting request has consumed its body, and the coordinator would need to trust the peer's HTTP certificate. |
| Hedge every slow query on a peer | Not built. An overload would double its own load. |
| Forward the parsed query over the node RPC | Chosen. The peer keeps the result open and streams its batches, so all formats and uploads work. |
| Redirect the client | Chosen for when no node answers, where nothing else can work. |
| Redirect with a signed ticket in the URL | Not built. Clients drop credentials on a redirect to another server, so this would be a second way to authenticate. Such clients need a load balancer or a second URL. |

Silent workers alone do not show a partition, since they may be down. The coordinator names up to four of them to a peer,
and forwards only if the peer reaches one and they are still silent afterwards. Queries younger than 5 s restart on the
peer; older ones keep their progress and move only if they fail. A healthy coordinator sends no extra request.

The first redirect was always 307. pyvo followed it, and STILTS reported "TAP response is not a VOTable". It is now 303
with the parameters in the URL, except for uploads and long queries.

In a run of 16 partitions, 8 of them between a coordinator and all workers and 2 from all nodes, no query failed. The
worst 10 s of lookups, including those sent to the partitioned coordinator, had a p99 of 1.26 s.

Longer and more frequent partitions then found three more waits. Each row compares the worst 10 s of one seed.

| cause | change | before | after |
| --- | --- | --- | --- |
| A forwarded lookup waited for a peer that had fallen silent but stayed registered. | The wait probes the peer, and the query is routed again. | 27.4 s | 18.8 s |
| Just after a publish, lookups waited in `computeIfAbsent` for a thread that fetched the manifest. They could not be interrupted, and started no probe. Review had noticed this and judged it too rare. | An interruptible lock; any waiting query starts a probe. | 18.8 s; 8.3 s with another seed | 1.9 s; 1.3 s |
| The test's partition lets each new connection work for a moment, which restarted the silence timeout. | The timeout is halved for 10 s after a partition. | 2.3 s | 0.8 s |

Keeping the route for a while after the partition ends would also cover the third. It was rejected, because a client would
be redirected to a peer that may have just been partitioned itself, and a request is redirected only once.

## Reconnecting to the quorum
One fault run had a p99 of 2.3 s: a member was partitioned 0.7 s after a lost quorum had returned, and a coordinator tried
it twice. ZooKeeper's client tries members in turn, and waits 2 s for each silent one. Clients now ask all members at once.

Seconds until a write succeeds, for 20 clients in 4 rounds, with one member paused:

| case | provider | median | p90 | maximum |
| --- | --- | --- | --- | --- |
| a follower, 0.7 s after the quorum returns | in turn | 0.7 | 1.2 | 4.0 |
| | all at once | 0.1 | 0.6 | 1.0 |
| the leader | in turn | 4.1 | 6.7 | 7.2 |
| | all at once | 4.0 | 4.7 | 5.1 |

The second case was the larger risk. The lease lasts 10 s and is renewed every 2 s, so 7.2 s left 0.8 s for a single fault.

A TCP connection as the probe was rejected, because a paused process completes it. Polling the members' state was rejected,
because 1,000 workers would send thousands of requests per second during an election. The member instead holds the request
until it serves, for up to 500 ms.

## The mark of a publish
While the catalog is marked as switching, each lookup needs a quorum write, so a metadata fault then stalls lookups. Review
found the mark set for much longer than its two writes take. None of these changes was measured by itself.

| when | before | now |
| --- | --- | --- |
| A coordinator died in the last 11 s | marked until its lease expired | an empty write outlasts the lease first |
| The publishing coordinator crashed | marked for 60 s | 3 s after all leases have acknowledged it |
| A release that is not current is dropped | all queries wait | only those that name a release |

A leader that fails between the two writes still stalls lookups for one election. Confirming the release with all other
coordinators instead of the quorum would close that, but it needs a fixed set of participants and a second protocol for
guarantee 4. That was judged too much risk for a window of milliseconds in each publish.
