# Cold JVMs

## Problem
A new worker used 6 to 8 times the normal processor time, and its first 80 scans took 15 s instead of 9 s.

Unless stated, a *run* is 80 scans beside 100 lookups per second on 50 million detections, with one 8-core worker and one
coordinator. The machine (Zen 5) had a load average of 10 to 90, so the figures are processor seconds by thread from `/proc`.
Successive runs of one configuration differ by 20%. Configurations marked *paired* ran at the same time, and agree better.

| run after a start | worker | of which C2 | scan threads | kernel | coordinator | of which C2 |
| --- | --- | --- | --- | --- | --- | --- |
| first | 62 | 28 | 21 | 4.3 | 35 | 15 |
| second | 20 | 5.9 | 10.5 | 2.3 | 11 | 5.1 |
| fourth | 12 | 1.4 | 8.5 | 0.6 | 7.6 | 4.0 |

The guess was uncompiled vector code. It is a fifth of the excess; the optimizing compiler itself is half. JFR's compilation
events showed few deoptimizations (640, no storm), and that the costly compilations are not kernels. They are per-batch and
per-query methods such as `SharedScanExecutor.execute`, each of which inlined 5 to 9 kB of bytecode.

## Options
C2 seconds in the first run; single runs unless stated. The default gave 22, 28, 30 and 31 on the worker, and 13 to 18 on the
coordinator.

| option | worker | coordinator | remark |
| --- | --- | --- | --- |
| `FreqInlineSize=100` | 16; paired 18 against 32 | 10.5; paired 13 against 22 | **Chosen.** Scan threads in runs 3 to 6: 51.3 s against 50.1 s, paired. |
| `FreqInlineSize=50` | 13; paired 14 | 7.9; paired 9.9 | Scan threads 54.2 s, 8% more. |
| `InlineSmallCode=1000` | 23 | 14 | With `FreqInlineSize=100` and `MaxInlineLevel=9`: 16, as without them. |
| `MaxInlineLevel=6`, `=3` | 25, 28 | 13, 14 | |
| `dontinline` for the kernel classes | 25 | 15 | |
| `dontinline` for plans, gRPC, convoys and page readers | paired 32 against 42 | | No loss later, but a list of packages to maintain, for less than the first row gains. |
| no C2 compilation of the Vector API's own methods | 22 | 14 | Scan threads 24 s. |
| tier-4 thresholds times 10 | 19 | 7.4 | The totals were unchanged: the time moved to profiled code. |
| thresholds of the kernels times 0.1 | 32 | | Scan threads 17 s, total unchanged. |
| `PerMethodTrapLimit=0` | paired 39 against 42 | | Later scans cost 30% more. |
| the serial collector, one core | paired 13.9 against 14.4 | | 38 s against 42 s in all. Not adopted: its full collections would stall lookups. |

With one core (paired), `FreqInlineSize=100` cut the first run from 52 to 42 s on the worker and from 42 to 32 s on the
coordinator. The fourth run took 12 to 13 s either way, so a cold one-core worker still costs 3 times the normal. The option was
first limited to small workers for fear of the 2%. It became general when it also cured boxing in two kernels
([aggregation-speed.md](aggregation-speed.md)).

### The AOT cache
With `--add-modules=jdk.incubator.vector`, JDK 25 does not archive the module graph. It then reports "no aot-linked classes", and
a small vector loop was no faster with the cache (106 against 105 ms). The cache holds no compiled methods, so it could not remove
C2's time in any case. The command line does not need that module: there the cache gave 0.51 to 0.64 s for `skyshard query`
against 0.58 to 0.84 s with the existing class archive, for a first run of 5.9 s instead of 2.1 s. Neither was adopted.

## The warm-up
[sample-cluster.md](sample-cluster.md) has replaced this design.

What remains must be compiled once, so the only gain left is to compile it earlier. Designs considered:

| design | verdict |
| --- | --- |
| The coordinator scans the real release | It would warm both roles, but it reads users' data unasked, disturbs the counters, and needs cluster-wide idleness. Not built. |
| Replay of recent plans | It does nothing for the first start, and stores users' queries. Not built. |
| Direct calls of the kernels | They would have to follow every change of the executor. Not built. |
| Generic SQL on random rows, inside the worker | **Chosen.** A child process plans it, so that the worker never loads Calcite. |

One thread runs 34 queries 40 times over 160,000 rows, which takes 12 to 15 s and about 25 to 40 processor seconds. Paired, at a load average of 73:

| rounds | scan threads in the first run | C2 in the first run | the whole worker |
| --- | --- | --- | --- |
| 0 | 21.6 | 53 | 97 |
| 20 | 16.1 | 37 | 71 |
| 100 | 16.0 | 38 | 71 |

The second run's scan threads took 12 s in each case. So the warm-up removes over half of the slow execution but only 30% of the
compilation: the per-batch and network code does not get hot in it. It costs more than it saves, and is useful only on idle cores.
It is therefore off below 4 cores, waits until the worker has or receives a release (an empty worker stays small and idle), and
stops once real scans have read 256 MB.

On a quiet machine with 32 cores (Zen 3) and 505 million detections, four runs beside 500 lookups per second began 12 s after a start:

| | seconds | processor seconds | p99 of ID lookups, ms |
| --- | --- | --- | --- |
| before this work, an earlier executor, no pause after the start | 17.8, 12.0 | 456, 313 | |
| default, twice | 10.1, 6.9, 6.3, 5.9; 10.1, 6.4, 5.8, 6.0 | 273 to 167; 258 to 167 | 118, 83, 51, 37; 164, 54, 55, 33 |
| ZGC | 12.7, 9.5, 7.0, 6.8 | 291 to 179 | 402, 528, 59, 85 |
| compact object headers | 11.0, 7.4, 6.5, 6.1 | 282 to 167 | 151, 70, 73, 43 |
| a young generation of 1 GB | 9.3, 6.6, 6.3, 6.4 | 245 to 170 | 198, 31, 52, 44 |

The first run's excess over the second fell from 5.8 s and 143 processor seconds to 3.5 s and 86. The executor changed in between, and the
warm-up was not measured alone there. These runs precede the pre-touch of [heap-sizing.md](heap-sizing.md).

## Small dedicated nodes
The warm-up was off on workers with 2 cores. There, lookups in uncompiled vector code filled the interactive slots, while the compiler that would have
cured them shared the cores with them. On separate machines, new coordinators also refused 478 lookups as overloaded. Nodes that bind beyond loopback now
warm up from 2 cores and keep their heap, and a coordinator runs lookups of a few rows. Unlike the scans rejected above, those cost the cluster almost nothing.

Three workers with 2 cores and a coordinator with 4, on an otherwise idle machine with 100,000 cached wide objects; the first 160 scans beside 125 interactive queries per
second, in three alternating runs. The new build had 25 s for its warm-ups, and also has other changes to lookups ([interactive-lane.md](interactive-lane.md)) and scans.

| | seconds | p99 of one row, ms |
| --- | --- | --- |
| 1b0bcfa | 17.0, 15.4, 17.5 | 14,004, 13,938, 13,974 |
| 274ca48 | 5.5, 5.4, 6.6 | 479, 493, 700 |

On 300 workers with one core, the first run's p99 was 1,474 ms with the workers' warm-up, against 486 ms on an earlier build without it. It stays off there.

## Idle nodes
HotSpot unloads a compiled method that no thread has entered for some collections, and `IdleHeapReleaser` runs two at every idle timeout. An idle node
thus became cold again. After one short survey day and three to four idle minutes with `memory.idle_timeout=20s`, `jcmd Compiler.codecache` counted these methods (one run each):

| | worker | coordinator |
| --- | --- | --- |
| default | 14,967, then 3,193 | 16,695, then 3,083 |
| `-XX:NmethodSweepActivity=0` (chosen) | 15,183, then 11,587 | 16,240, then 14,687 |

The option disables only the unloading by age. Superseded versions of a method, and the code of unloaded classes, are still freed.

## Not solved
- Three quarters of that remaining tail is the wait for the coordinator's processors. Its job code is not warmed.
- Threads that run profiled code together contend for its counters. A first load took 135 processor seconds on 24 threads
  and 78 on 8, against 25 later; `Math.max` and `Arrays.setAll` led the profile.
- `cluster start` takes 5 to 8 s here: the metadata member, and then the coordinator's planner and HTTP server, load their classes in turn.
