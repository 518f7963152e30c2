# The heap: pauses under load, and size when idle

## Problem
An idle worker must stay under 400 MB, and a busy one must not pause for long. On these virtual machines the first touch of a
page costs up to 4 s per GB, so the two conflict. With G1's periodic collection, a worker with 32 cores and a 41 GB heap had:

| moment | resident, without mapped files |
| --- | --- |
| at its start | 436 MB, then 200 to 240 MB |
| 40 s after 80 scans | 957 MB, and 1,097 MB a minute later |

Of that, 250 MB was garbage that the periodic collections had not reached, and 128 MB were 64 Netty arenas of 2 MB. The same
options let every marking cycle shrink the heap under load, after which it was faulted in again. On separate machines, runs after
an idle period spent 13 s in collections instead of 4 s.

## Idle
| change | 32 cores, after scans |
| --- | --- |
| a full collection when idle (16 GB heap) | 1,010 MB, and 546 MB after the next one |
| two collections in a row, and regions of at most 16 MB | 510 MB |
| at most 8 arenas, and no free space kept (36 GB heap) | 380 MB, and 325 MB after the next one |

Each figure excludes 26 MB of the JDK's mapped files. With 11 cores it is 270 MB, and a new worker has 115 to 160 MB. One collection
is not enough because each of its threads compacts into its own region. The pauses were 50 to 230 ms on the loaded machine.

Idleness is judged by allocation, since processor time cannot tell ten lookups per second from heartbeats. The first
limit, 2 MB in any 5 s, was never met with 3,072 chunks, whose periodic check allocates 4 MB; it is now 1 MB/s over the whole timeout. The timeout was 30 s at first,
and became 2 minutes so that a user's pause between queries does not cost the heap. The file cache expires at the same time, so the collection
also unmaps the release. The heap no longer shrinks at any other time.

## Pauses
The collector's log showed that the long pauses are page faults: 441 ms with 0.13 s of user time and 1.84 s in the kernel. Each young
collection copies about 400 MB of operator state, and when the heap has no free region, it copies into new pages. This recurs whenever
the old generation reaches a new size, so also minutes after a start.

Pauses with over 50 ms in the kernel, after the first of three runs of 240 scans (50 million detections, 12 to 24 cores):

| | pauses in ms, one cell for each start |
| --- | --- |
| without pre-touch | 330, 200, 230; 400, 450; 200, 180, 320, 110; 70, 490, 370, 490 |
| a third of the heap allocated once, in the background | none; none; none; none; none |

The first run has as many as before. Coordinators showed no gain, and do without. `AlwaysPreTouch` with a fixed heap would
remove the first run's too, but an idle worker would keep all its memory, so it is left to the operator.

| other options, paired, at 300 lookups per second | result |
| --- | --- |
| ZGC | Scan threads took 12.5 s against 11.3 s. Its pauses are short, but the machine was so loaded that reaching a safepoint took as long as G1's pauses. |
| a young generation of 256 MB | 113 safepoints and 6.9 s in them, against 31 and 3.5 s. |

## `--memory`
It was the maximum heap, so a process could exceed it by all its native memory. The heap is now 7/8 of it less 256 MB. With 2g, the peak
resident memory without mapped files was 1,339 MB on 8 cores and 1,961 MB on 32, sampled five times a second over 240 scans. The limit on
direct buffers still equals the heap, because reaching it fails requests; their measured peak was 163 MB.
