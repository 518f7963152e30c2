# K17: downloads that filled a link delayed lookups

**Found by** the project's own measurements on separate machines.

**How it showed.** On one machine, with the coordinator, a router and the clients in three network namespaces, a token bucket on the router, and 30 lookups per second for 20 s on new connections.
The machine was shared with other tests. Each figure is one run.

| link, queue, congestion control | downloads | lookup p99 without a limit | with one |
| --- | --- | --- | --- |
| 20 Mbit/s, 1.5 MB, Reno | 40 | 2.47 s | 0.19 s at 2 MB/s |
| 100 Mbit/s, 150 kB, BBR | 250 | 7.25 s, 1.94 s | 0.26 s, 0.04 s at 10 MB/s |

With the bucket on the coordinator's own interface, p99 stayed below 0.1 s, though with only 6 to 11 active downloads.

**Cause.** TCP fills the queue of the slowest link, in which the replies to lookups are then delayed or dropped.

**Fix.** All large downloads share `download_bytes_per_second`. The time for which a download waits for its turn does not count as a stalled client. A limit on the number of downloads was rejected:
one connection fills a deep queue, and slow clients would hold all slots.

**What remains.** A coordinator cannot see the rate of a link beyond its own machine. The default of 100 MB/s keeps the promise for links of 1 Gbit/s or more; behind a slower one the operator must lower it.

**Cost.** On a faster link, downloads are limited to 100 MB/s until the operator raises the setting.

**Test.** `DownloadPacerTest`.
