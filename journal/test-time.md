# The time of the test run

## Problem
`bin/test` took 19 minutes, 12 of them in the `testing` module, whose classes each start a cluster and ran one at a time.

## Change
Surefire runs one JVM for every 5 cores, so a machine with fewer than 10 cores behaves as before. No test was changed. Threads within
one JVM were not tried, because the classes hold static clusters.

Concurrent clusters could have chosen the same ports: a port is free from its choice until its node binds it, and again during a
restart. Each process now reserves a block of 120 ports by listening on its first one.

| run, on a machine with other work | JVMs | load average | all | `testing` |
| --- | --- | --- | --- | --- |
| 16 cores | 5 | 20 to 80 | 11:00 | 4:15 |
| 24 cores, with more tests | 6 | about 70 | 13:36 | 4:56 |

The modules still build in turn. Most form one chain of dependencies, so building them in parallel would save under two minutes.

## A failure that it found
In the second run, one of 1,000 requests after a restart of the cluster failed with a broken pipe. The client checks a pooled connection
with a read whose timeout is 1 ms. JDK 25 throws that timeout without reading if the thread loses the processor for so long, and the closed
connection then counts as open. With a server that restarts between bursts of 1,000 requests on three busy cores, 8 of 42 bursts had a
failure. The client now discards connections that were idle for 2 s, and none of 42 had one.

## One queue for all modules
By version 0.5.0 the run took 31 minutes on 32 cores: 14 modules in turn, each compiled with static analysis and then tested in six JVMs.

`bin/test` now compiles once without static analysis (57 s). The module `testrunner` then runs every `*Test.java` in a JVM of its own, from one queue,
longest first. The static checks compile into `target/static-analysis` meanwhile. A separate directory also means that classes which were
compiled without Error Prone can never pass for checked ones.

| option | why not |
| --- | --- |
| `mvn --threads` | The modules form a chain, and a module's tests delay its dependents. |
| One Maven process for each module, as `--fast` had | Each has its own pool of JVMs, so the total cannot be bounded, and `testing` has 72% of the work. |
| Splitting long classes in the source | The runner assigns methods to shards instead, by a file of durations, so no test changes. Classes with `@TestMethodOrder` stay whole. |
| Reusing JVMs | Not tried. It would save the start and warm-up of 380 JVMs, but a class's leftover threads and static state would affect a different successor in each run. |

The run fails if a JVM ends without a report, a class has no test method, or a module has no passed test (`TestRunnerTest`).

One run was measured, with 16 JVMs and guessed durations, on 32 cores that six other builds shared (load average 60 to 160):

| | |
| --- | --- |
| Total | 18:45, with 5,432 tests passed and none failed |
| Static checks | 9:27, beside the tests |
| Sum of the classes' durations | 14,700 s, of which `testing` has 10,500 |
| Processor time of the test JVMs and the processes that they waited for | 9,200 s, which is 4:47 on 32 cores |
| Peak resident memory, sampled every 15 s | 36 GB |

The tests thus used about 0.6 cores for each JVM, so the default became one JVM for 1.5 cores: 21 on this machine. That predicts at most
13 minutes, even with the durations of the shared machine. It has not been measured on an idle one.
Next, if needed: `LargePageLoadTest` (638 s) and `ThresholdFuzzTest` (365 s, one method) bound the run from below, and class data sharing would shorten the starts of the nodes.

A second run, in 9 JVMs on a saturated machine, took 29:22. In it `LargePageLoadTest` exceeded the timeout of 20 minutes for one JVM: reading the keys of its version 2 file
took 1,090 s, while the whole test had taken 115 s in the first run. It recurred on four cores, where every sample of the unit was in `DirectByteBuffer.get`, which `PlainTranscoder` called for each byte of a BYTE_STREAM_SPLIT page.
It now copies windows of 32 KiB, and that case took 117 s in one run. Why the call is that slow in only some JVMs, which here use only C1, is not known.
The runner killed that JVM at once, which left its nodes running; it now lets the shutdown hooks run first.

## Slow reads of mapped pages with only the first compiler
`LargePageLoadTest` sometimes took over 1,000 s for a load of 30 s. In all five samples of such a worker, the thread was in `Buffer.session()`, under a single-byte read of a mapped buffer.
Test nodes run with `-XX:TieredStopAtLevel=1`, and the reader was unchanged since 68db5a18. Reading byte-stream-split pages in windows makes far fewer such calls. Why they become slow is unknown.
