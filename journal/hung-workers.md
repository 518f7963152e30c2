# Workers that hang but answer

## Problem
Membership and probes show only that a process runs. A worker whose scans hung cost each new scan one progress timeout of
60 s, and a worker whose disk hung stalled a load forever, because a load's units have no deadline.

## Scans
The coordinator now remembers the stall for all scans. The question was how it ends.

| option | verdict |
| --- | --- |
| After a fixed time | Not built. Each retry costs some scan a whole timeout. |
| When the worker reports progress | Not built. An avoided worker has no work, so it has nothing to report. |
| Hedge a real chunk on it | Not built. If the hedge won, the ledger would reject the other replica's whole partial result. |
| Replay the request that hung | Not built. Its inputs and its release may be gone, and that error would look like recovery. |
| Run a copy of one chunk of a current scan, and discard the output | Chosen. No query waits for it. |

Reading this code showed a worse fault. The progress counter covered all tasks of a worker, and starting a task increased
it, so a steady arrival of scans would hide a hung convoy for good. Tasks in a convoy now report only scan progress.
`HungWorkerTest` submits a scan every second for that reason.

## Disks
| option | verdict |
| --- | --- |
| A deadline for each unit of a load | Not built. A unit's size is unknown, and staging and repair have the same problem. |
| Fail a unit whose thread uses no processor time | Not built. A unit that waits for a hung producer looks the same, so the wrong worker would be blamed. |
| The worker leaves the membership while a small synchronous write does not return | Chosen. Every component already handles that. |

The watchdog counts its own intervals instead of elapsed time, so a paused process does not report its disk. It misses a
disk on which only some files hang; scans still time out then, but a load waits.

File transfers had a similar gap: a registered worker behind a one-way partition cost each result write or read a stall
of 30 s. They now end once the coordinator's probes have failed for 5 s.

## Tests
A debugger suspends the chosen threads of a real process and resumes them, so the product has no test hooks. No test hangs
a real device. The first disk test failed for a reason of its own: with one of two workers gone, a manifest cannot be stored
in two failure domains.
