# The costs of running queries

## Problem

An operator could not see which query used the cluster. The only cost on record was the execution time in each partial
result, which arrives after the work is done.

## Decision

Every task event, heartbeats included, carries the processor time and bytes since the previous one. The coordinator adds
them to the execution's counters, which checkpoints and job records already store. Each coordinator keeps its running
queries in memory, and a listing asks all coordinators. A metadata record for each query would have cost two quorum writes
for each of 500 lookups a second.

- Shared scans report the elapsed time that they already measure for each rider. Reading the thread's processor clock would add
  two system calls to each slice; that cost was not measured.
- A cross join can stay within one slice for hours, and is the query that an operator looks for. The slice timer therefore
  charges provisionally from the cancellation checks, and withdraws the charge when the slice ends. In the test cluster, a
  triple cross join showed 209 s of processor time after 60 s.
- The first count of bytes summed a segment's reads, and gave 0 for cached data, which is mapped and has none. It now includes the mapped
  ranges. For one scan of 85 million rows, the query log and the workers' counters both gave 1,413,676,002 bytes.
