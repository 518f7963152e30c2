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

## What is left
- A cold worker uses 6 to 8 times the normal processor time until its vector code is compiled. With ten JVMs on four
  cores that is most of the 1,000-worker run.
- An exchange opens partitions x workers connections. That is linear in the workers for a given query, but a tree of
  merges would need far fewer.
- Chunk takeover is limited to a worker's 20 peers, and a chunk in progress cannot move. With 18 chunks for each worker and
  processors that differ by a factor of two, the first worker still finishes at 55% of the pass.
- An ID list waits for the slowest of up to 50 workers, twice, so its p99 follows the workers' p99.98.

## Mistakes in measuring
The first lookup runs showed stalls of a second in every class. They were the benchmark's own cold JVM and TLS
handshakes; it now always warms up. The first run after a restart reads about 30% low and is discarded.
