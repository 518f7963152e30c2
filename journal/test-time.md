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
