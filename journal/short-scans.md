# Scans of milliseconds

## Method
One worker of 32 cores on an otherwise idle virtual machine held 2 million objects in 267 chunks. A *burst* is 32 object scans of the `science`
templates, submitted at once. Each figure is from three alternating runs, each after a restart and about 300 scans.

## Problem
A burst took 300 ms, as long as DuckDB's, although it used half of DuckDB's processor time. The guess was the fixed cost of a job
([job-latency.md](job-latency.md)). The timeline of 1b0bcfa showed otherwise:

| ms after the first request | all submitted | first complete | last complete | last downloaded | worker's processor time |
| --- | --- | --- | --- | --- | --- |
| jobs | 61-74 | 156-229 | 267-291 | 274-293 | 2,064-2,285 |
| synchronous | | 107-191 | | 227-289 | 1,821-2,026 |

A job adds about 10 ms to a lone scan, and at most 50 ms to a burst. The worker used only 8 of its 32 cores, for two reasons.

- **The machine.** Its kernel places woken threads on few cores, and spreads them only gradually. 32 threads that compute SHA-256 for 1,750 ms
  in all took 145 to 230 ms after an idle second, and 57 to 93 ms directly after other work. A burst from idle cannot be faster than that.
- **The scheduler.** It signalled a condition, and such waiters leave the lock's queue one at a time. A woken thread that waited behind a running one
  thus delayed all others. On a busy machine, 2 to 17 of the 32 threads were runnable during a burst.

## Changes
| change | worker's processor time for a burst of jobs, ms | burst by `skyshard benchmark`, ms | a trivial lone scan, ms |
| --- | --- | --- | --- |
| 1b0bcfa, first machine | 2,064-2,285 | 295-315 | 7.7-8.9 |
| A joining scan is added to each thread's compiled expressions (18a2360) | 2,020-2,076 | 345-423 | 7.8-9.7 |
| 1b0bcfa, second machine | 2,212-2,313, and once 10,114 | 378-440, and once 1,617 | 7.8-8.3 |
| Every step wakes an idle thread directly; with [the other changes](large-aggregation.md) up to a954469 | 2,159-2,780 | 241-385 | **12.7-15.6** |

Compiling had been 11% of a burst's samples, because the riders changed at almost every slice. Removing it saved processor time and no elapsed
time, which is what exposed the idle cores. Waking at every step then made a lone scan cost 1.5 to 3 times as much: its steps take about
0.1 ms, so 32 threads mostly spin on the scheduler's lock. A thread now wakes one other for each millisecond of its last step, and otherwise
only if no woken thread is still waiting for a core. That rule was measured only at a load average of 70, in three alternating runs whose builds also
differed in other ways: the trivial scan took 20 to 33 processor milliseconds instead of 42 to 50, and a burst still reached 31 or 32 runnable threads.

## Not done
Binding scan threads to cores would bypass this one kernel's placement, and would harm machines that run several workers.
Three times DuckDB's speed would need a third of the processor time. No method has more than 5% of a burst's samples; planning, opening and
checking 267 chunks of 7,500 rows is a quarter of a lone scan's.
