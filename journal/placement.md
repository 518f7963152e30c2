# Placement and repair

## Problem
Every query must scan a chunk on the same replica, or disk reads triple. That replica must be balanced by bytes, also
after a failure, because the slowest worker ends the pass. And the number of distinct replica sets must stay small,
because each is one more way to lose a chunk.

## Choice
A stored table lists each unit's workers in order of preference, and queries use the first live one. Rendezvous hashing
would need no table, but balances counts and not bytes, and makes almost every chunk its own replica set. It was not built.
The table is about 1 MB for 200,000 units.

Copysets come from ten seeded permutations (scatter width 20 at three replicas). Units are assigned largest first.

## The first version was balanced until a worker failed
It chose the copyset whose members held the fewest bytes, and as first replica the worker with the fewest bytes to scan.
Stored and scanned bytes were within 2% of the mean, but after one failure a peer scanned **1.50x** the mean, where 20
peers should give 1.05x. Neither rule spreads a worker's units over its copysets: one set of disjoint triples is perfectly
balanced on its own, and keeps winning.

Two terms were added together, and not measured separately: a copyset's own bytes count against it, and a first replica is
charged for the bytes that it already scans and shares with the same peers. With 200,000 units of 1 to 4 MB, three
replicas and ten workers per host, the largest load relative to the mean is:

| workers | stored | scanned | scanned after one failure, mean and worst of 40 | copysets | time to plan |
| --- | --- | --- | --- | --- | --- |
| 300 | 1.000 | 1.010 | 1.061, 1.084 | 1,000 | 1.1 s |
| 1,000 | 1.009 | 1.008 | 1.056, 1.073 | 3,340 | 1.8 s |

## Changing a placement
[repair.md](repair.md) describes how moves are prioritized, committed and cancelled.

Replacing a lost worker by the least loaded one for each unit would add a copyset per unit. Replacing it by one worker per
copyset would add none, but load ten workers by 10% each. Units of one copyset therefore go to the same worker until it is
3% above the mean. `PlacementTest` checks at 300 workers that only the lost or added worker's share moves, and that a loss
adds fewer than 60 copysets.

A random test found plans that needed more than five rounds to settle, because filling one worker left a donor
underloaded. Each round would have been a round of copying, so the planner now iterates before it returns.

## Repair is pulled
The coordinator could tell workers which files to copy, but then a worker that deletes unassigned files races with a copy
that is not committed yet. Instead the catalog holds a target placement beside the current one. Workers fetch whatever
either assigns to them, and delete only what neither does, ten minutes later and after checking that the assigned replicas
have it. An empty disk, a damaged file, a lost worker, a new worker and draining are then one mechanism.

Manifests and placements are on every node, so that they never need repair. Fetching them from random peers first, to spare
the three initial holders, was removed: all workers fetch at the same moment, when no peer has the file yet. The holders
therefore send each new manifest and replicated table to every worker, which is linear in the worker count. A distribution
tree is the next step if staging becomes limited by their network.
