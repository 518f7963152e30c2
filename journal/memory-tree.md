# One tree of memory budgets

## Problem
About 35 limits were separate fractions of the heap. By arithmetic they summed to 1.75 heaps on a worker and over 3 on a coordinator,
so each could hold while the heap was exhausted.

## Options
Only the last was built; the others were rejected by reasoning.

| option | verdict |
| --- | --- |
| Scale the fractions to a sum of 1 | A 1 GB coordinator would refuse uploads above about 35 MB instead of 160 MB, with an empty heap. |
| One limit for all | Scans would take the lookups' memory. Uploads that wait for planning would hold the memory that planning needs. |
| Minimums that cover each queue's largest request | A strict bound without deadlock, but one upload may be a quarter of the heap and passes three queues. |
| Minimums, shared memory up to the former limits, and one request for each queue regardless | Chosen. |

## Decisions
- The minimums take about half of the heap, the shared memory about 40%, and 10% is left to the collector.
- The bound is strict for reservations that can be refused. A queue's only request and an operator's first MiB are forced; they are counted,
  and stop all borrowing while the tree is overcommitted. A request above its pool's maximum runs alone, and counts as that maximum.
- A reservation is never revoked. The order of reactions comes from thresholds on the shared memory (`MemoryPriority`). The last tenth is for
  users who hold nothing in a queue, so that one user's scans and downloads together leave room for a newcomer.
- The former scan permit stood for 1 MiB for the task and for each thread: 864 MiB for 288 tasks on a heap of 640 MiB. The threads' part
  is the operators' forced MiB, which `scan_operators` counts. So the number of permits is unchanged, and they divide 12% of the heap.
- Waking a queue and evicting run on new threads: the releasing thread holds another queue's lock, and an eviction may close a file.
- With the first minimums, 53% in all, scan operators on a 640 MiB heap reached only 38.6% of it. `MemoryTreeTest` now requires the full 40%.

## Cost
A pool borrows blocks of 1/128 of its maximum, so a reservation changes one shared atomic variable, as before. Four threads that did nothing but reserve and
release 64 KiB in one pool took 106 to 169 ns of processor time for each pair, against 87 to 123 ns with a flat budget (four alternating runs on an overloaded machine).
The pool uses compare-and-set where the flat budget adds and undoes, because a refused request must not make another one fail within the minimum.
