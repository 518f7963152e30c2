# Scaling to 300 and 1,000 workers

The hardware and the current figures are in docs/scaling.md. All numbers here are single runs on shared virtual machines, and
the executor changed between some of them, so a gain is attributed only where the profile showed its cause.

## Order of the runs
30 workers on 10 machines worked at the first attempt, so the next run went straight to 300 workers to find what breaks.
Nothing gave a wrong answer at any size. Everything below is about time.

## Bottlenecks, in the order found
| symptom | cause | change | effect |
| --- | --- | --- | --- |
| At 300 workers the mix ran at 20,600 scans per hour, against 43,400 at 30. | The ten longest scans were mostly extractions: results grow with the catalog (3.4 GB for each run), and all go to one client over a tunnel that carries 216 MB/s. | None in the engine. Weak scaling is measured without extractions. | 50,400 to 61,500 without them, with a newer executor. |
| A 16-partition exchange of 60 MB took 2.6 s after a scan of 0.24 s. | Guess: four transfers at a time, each after a membership lookup. | Up to 48 overlapping transfers, and the holder's address in the partial. | **None**: 2.9 s before and after for the same template. The guess was wrong; the next row was the cause. |
| At 1,000 workers a 123-partition exchange did not finish in 150 s. | A profile of a consumer showed 34% of its time in building a TLS context for each new channel, and all 123 consumers on 12 machines, because adjacent worker IDs share a machine. | One TLS context for each process; consumers evenly spaced over the sorted workers. Not measured separately. | One run finished in 35 s and the other did not finish in 60 s, on cold JVMs. What remains is 123,000 handshakes. |
| Each query drew other consumers, so connections were never reused and tended to a full mesh. | The offset was a hash of the query over all workers. | Consumers come from a fixed subset of at least 32 workers, larger only for more partitions. | Not rerun at 1,000 workers. |
| After a coordinator restarted, a burst of 80 scans raised the lookups' p99 to 2.0 s. | Each scan starts 300 calls on a virtual thread, and virtual threads are not preempted. | Scans may occupy a third of the carriers; task events are queued from the network thread. | Not isolated. Later warm runs had a p99 of 0.2 to 0.5 s. |
| A 10 s pass moved only 51 to 73 of 5,592 chunks although the first worker finished in half the time. | An idle worker asked the 32 workers with the longest backlogs, of which about two share a chunk with it. | It asks the three of its own peers with the longest backlogs. | 211 to 316 chunks moved, and the pass took 8.7 to 9.5 s instead of 9.6 to 10.4 s. |
| Each coordinator sent 130 to 150 MB/s and spent 9 to 13% of its time finding unassigned chunks. | Checkpoints of inline payloads every second, to three replicas; a full pass over the tasks for each yielded chunk. | See metadata-scale.md. | 77 MB/s at most. Throughput did not rise: 53,600 scans per hour after, against 57,800 before, on other machines. |

## Relays
An exchange opened partitions x workers connections, and the partitions grow with the data, so this was quadratic. A second shuffle
stage would have needed its own failure handling. Instead, a consumer asks one producer in each group of about the square root of their
number, and that producer fetches from the rest of its group. A relay holds a partial that the consumer needs anyway, so its
failure is the loss of that partial, and needs no new case. At 1,000 workers, a GROUP BY through 113 partitions took 7.0 and 5.4 s in its second and third
runs, where a similar one had taken 35 s and over 60 s. Other changes lay between the two builds.

A profile of that query at 300 workers showed 8% of the coordinator's time in copying each partial's inline payload for each
consumer, only to clear it. The header is now built once. Lookups also got their own network threads. Neither was measured alone.

## Balancing by backlog
While scans keep arriving, a faster worker is rarely idle: it runs them with fewer riders in each visit. So takeover by idle workers
seldom started. Workers now report a backlog. Single runs of 240 scans on 30 one-core workers, in thousands of scans per hour, in one set of JVMs that
was still getting faster:

| Rule | Equal workers | Nine workers confined to a half or a quarter of their cores |
| --- | --- | --- |
| no takeover | 60, 62 | |
| idle workers only | 66, 68 | 53 |
| also at twice the backlog and 0.75 s more | 67, 70 | 49 |
| the same, and later scans follow each move | 57 | 61, 55, 56 |
| three times the backlog and 1.5 s more, and later scans follow (chosen) | | 60 |

The first attempt moved chunks at 1.5 times the backlog and remembered every move. It moved three times the chunk count in a run, and was about 7%
slower than idle takeover alone: each move starts a task for every rider, and remembered noise unbalances the next scans. Only moves above the
chosen threshold are remembered.

Then one of 12 two-core workers was stopped for three quarters of the time, in passes of 80 scans over 505 million rows:

| Build | Seconds without | Seconds with the slow worker |
| --- | --- | --- |
| backlogs | 6.1 to 6.8 | 9.4, 7.6, 7.9 |
| a yield applies to all convoys, and idle replicas duplicate the last 3% | 6.2 to 7.0 | 7.7, 6.8, 7.3, and with another worker 6.8, 7.2, 6.4 |

A trace showed both causes. The slow worker kept its object chunks, because their backlog was compared with the successor's detection backlog, and it
needed 3 s to finish the visits that it had begun. The two changes were measured together.

## What was left in version 0.1.0
- Lookups wait behind scan reads on a saturated disk. A convoy reads ahead by chunks, and nothing bounds the bytes in the disk's queue by time.
- Coordinators with two cores collapsed under 500 lookups per second right after a start: latency reached 60 s, and 22 lookups failed with
  an ID index timeout. Nothing sheds interactive load.
- At 300 workers, a lookup's p99 is 20 to 31 ms without scans. Beside scans it is several times that, although coordinators were 40 to 60% idle and paused for
  at most 34 ms. The burst of 24,000 task requests through the network tunnel is the suspected cause.

## The tail at 300 workers
Three builds ran on three sets of machines, so a difference below includes the machines' own.

| build | scans per hour, warm | p99 of one row, warm; first run | `COUNT(DISTINCT)`, s | `GROUP BY` visit and detector, s |
| --- | --- | --- | --- | --- |
| 18a2360 | 60,700-67,000 | 181-194; 486 | 8.0-11.9 | 10.6-11.2 |
| 52f71980 | 70,300-74,300 | 163-188; 1,474 | 3.6-4.7 | 4.8-5.9 |
| 664c0388 | 72,900-77,300 | 136-173; 197 | 3.4-4.9 | 4.7-5.8 |

The shuffles were bound by the network, with workers 30% busy ([shuffle.md](shuffle.md)). The slow first run of the second build went away when the warm-up
was turned off again on workers with one core.

| guess at the tail | evidence | outcome |
| --- | --- | --- |
| The coordinator's collector | Young pauses of 55 to 222 ms, four in 25 s | **ZGC lost.** In three alternating runs on the same machines, the p99 was 403 to 3,027 ms against 163 to 212 with G1, at three quarters of the scan rate or less. We did not find out why. |
| Checkpoints of inline partials, up to 8 MB for each of three holders | Each coordinator sent 40 to 46 MB/s | A job now saves at most 512 KiB for each second of its age (935c837). Coordinators then sent 27 to 32 MB/s, but the p99 hardly changed. Not measured by itself. |
| Scans on the workers | The query log's phases | No: queueing and execution on the worker were about 10 ms or less in the slowest 2% of the lookups. |
| The network and the coordinators' scheduling | An ICMP round trip had a p99 of 24 to 33 ms under load, and a lookup by ID needs three. Coordinators used 2.5 of 8 cores, yet their network threads waited about as long as they ran, with 2 to 11% of the time stolen by the host. | This is the remaining cause that we can see. Twice the coordinators cut the p99 by a quarter and raised the scan rate by 12%. |

One stream for each worker, with the tasks of many scans batched on it, would remove much of the coordinators' cost for each task. It was not built: at 600 TB a scan takes minutes, and the task rate is about a hundredth of this one.

## Mistakes in measuring
The first lookup runs showed stalls of a second in every class. They were the benchmark's own cold JVM and TLS
handshakes; it now always warms up. The first run after a restart reads about 30% low and is discarded.
