# Switching releases during an election

## Problem
Between the two writes of a publish or drop, each query confirmed the catalog with a quorum write. A metadata leader that fell silent
then stalled lookups for its detection and an election, about 4 s, against a promise of 2 s.

## Options
| option | verdict |
| --- | --- |
| Shorter ZooKeeper timeouts | Not built. A slow fsync would start elections, and a new leader with a million jobs needs seconds anyway. |
| Switch at a moment one lease after the first write | Not built. Every publish would take 11 s. |
| Ask the publishing coordinator | Not built. If it falls silent, nobody knows whether it has switched. |
| Unanimity of the coordinators when the quorum stalls | Not built. It needs a fixed set of participants, and a second path that rarely runs. |
| A flag in the memory of a majority of the members | Chosen. |

A value that only changes from unset to set needs no leader: a writer sets it on a majority, and a reader that finds it on one member
does the same before using it. Memory suffices because the pending switch is durable and is never revoked. It lists the members' processes, so a
restarted member cannot vouch that the flag is unset. If most have restarted, queries wait until a coordinator has completed the switch.

The empty write before a publish and the timeout for abandoned marks became unnecessary. Review found that a flag could be created while no member answered, which
would have blocked all queries; the command now fails before it writes.

## Result
Two coordinators and three members, as processes on one machine. One client published two releases in turn without a pause, four sent lookups, and the
leader was stopped for 7 s, six times. No lookup failed. The slowest one for each fault, in ms:

| before | after |
| --- | --- |
| 104, 4,371, 62, 80, 4,451, 3,584 | 151, 64, 68, 50, 73, 33 |

The cost is that a publish takes 2 s longer while a member is down, since it waits for every member's answer.
