# Coordinators and metadata at production size

## Problem and method
Everything had been measured with tens of workers and a few jobs. Production has 200,000 chunks, up to 1,000 workers and
a million retained jobs. `MetadataLoad` (docs/metadata-scale.md) puts real coordinators under that load.

There were four runs, one for each version, on a 32-core machine with a load average between 17 and 215. The versions
were not alternated, and the simulated workers competed for the same cores. Counts, bytes and shares of JFR samples can
be attributed to single changes. Wall times and latencies cannot.

| Run | Changes | Load | Coordinator cores in the pass | Checkpoints, MB/s | Highest heap sample | Pass | Pass with a restart |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | none | 67-215 | 1.0-1.8 | up to 382 | 3.3 GB | collapsed; stopped | not reached |
| 2 | 1-5; no retained jobs | 86-162 | 1.14-1.18 | 50-93 | 2.2 GB | 141 s | jobs failed |
| 3 | 1-9 | 68-141 | 1.31-1.37 | 44-94 | 2.7 GB | 132 s | 282 s, correct |
| 4 | 1-10 | 17-132 | 1.44-1.53 | 31-74 | 2.0 GB | 129 s | 163 s, correct |

Total CPU did not fall from run 2 to run 4. Runs 3 and 4 also read a million job records during the pass, and run 4 had
more cores available to do so.

## Bottlenecks
1. **The job sweep read every record every 15 s**, and verified all replicas of every result after a coordinator started,
   after a change of coordinators, and every 30 minutes. At the 20 to 70 verifications per second of run 1, a worker's loss
   could have waited hours for the sweep to reach its results. Each coordinator now keeps an index of its share
   (`MaintenanceIndex`), which a watch keeps current, and a sweep reads only the jobs that it selects: at most 6,150, against
   333,000. That figure follows from the limits; no run lasted until the index was completely loaded. Rejected without
   building: reading a slice of the records in each sweep, which makes repair wait a whole cycle; and an index by holder in
   ZooKeeper, which adds three nodes for each job to a heap that is already the tightest resource.
2. **Listing a user's EXECUTING jobs read 100,000 records**, one round trip each: 136 s. It now reads the owners'
   directories: 15 and 20 ms. Other lists read 16 directories at once; `LAST=100` took 364 ms before, and 194 and 86 ms after.
3. **A scan reassigned units after every event** once any task had been lost or had yielded, and after every disconnection.
   Each attempt visits all 1,000 tasks. In run 1 this was 61% of the samples (309 of 508) during the collapse: late
   heartbeats abandoned tasks, and reassigning them delayed more heartbeats. Scans now assign only in `advance`, at least
   250 ms apart. In run 2 it was 2% (13 of 607), in a pass that did not collapse.
4. **Checkpoints** rewrote all partials of a scan every 1 to 2 s: 382 MB/s with replicas, and rising. The interval now also
   grows with the size, at 256 KiB/s: about 65 MB/s. The cost is that a takeover repeats more work, 4 s for each MiB.
5. **Small result partials were fetched one at a time**, because `ResultWriter` opened a reader for each. One reader now
   overlaps 48 transfers. Found by reading; run 1 never got that far, so the gain is not measured.
6. **The search for lost partials** visited every partial of every scan four times a second: 45% of the samples in run 2
   (275 of 607). A stage now checks one partial for each holder. All of `advance` fell from 54% to 15% of the samples.
7. **Partials fill the heap**, at about 900 bytes each. In run 2 one coordinator had 932,000 of them in 985 MB of live heap,
   about 105 s into the pass. By the formula, an eight-hour pass would have 150 for each task and need 3.6 GB. The seal interval
   now grows from 5% of the task's age at 200 tasks to 25% at 1,000: 339,000 partials about 115 s into the pass, in 666 MB
   together with the job index, and 41 for each task in eight hours. The cost is that a lost worker repeats up to a fifth of
   its pass, spread over its peers. Storing partials serialized would save more, and was not needed.
8. **A restart of all workers failed the jobs**, because the grace period for unreachable chunks was 15 s. For scans the
   default is now 120 ms for each worker, and never less than before. Waiting whenever most workers are absent was
   rejected: on a small cluster that is also the case in which a user should get the error quickly.
9. **Lookups that wait for absent workers** woke every 20 ms, thousands at a time. Their tick now grows with their age up to
   250 ms. Its gain was not measured separately.
10. **After a restart each chunk went to whichever replica returned first.** Workers got up to three times their share,
    yields split the scans into ever more tasks, and lookups had a median of up to 20 s for two minutes. A blocked scan now
    retries 60 times in its grace period, and not while the number of reachable workers is still rising. The pass with a
    restart fell from 282 s to 163 s, lookups were normal in the first full interval after it, and a coordinator used 0.8
    cores instead of 1.9 while all workers were down. The machine was much less busy in run 4, which explains part of the
    wall time.

## Wrong guesses
- `ChunkSelector` and `UnitAssigner` loop over 200,000 chunks, but the unchanged code already planned and dispatched a
  scan in a median of 172 ms. Neither was changed; the later medians of 140, 181 and 130 ms are noise.
- The replication manager never showed in a profile. No outage here outlasted `repair.delay`.
- The first harness replaced all 1,000 metadata sessions in a restart, which took 69 s in one JVM, and ran out of file
  descriptors on waiting lookups. It now keeps the sessions and limits its connections, and its outage is 26 to 30 s.
  Run 2 had the longer outage; both exceed the former 15 s.

## After the redesign of recovery
The harness no longer started: each of its 1,000 metadata sessions created event loops for an interactive lane that it never used, and they exhausted the file
descriptors. The loops are now created on first use.

The median dispatch then took 201 ms, and `UnitAssigner` was 70% of the samples in `assignUnits`: for each of 200,000 chunks it read the clock, searched a sorted map and asked for the
worker's health. It now asks once for each worker. The next run had a median of 145 ms. These were single runs, at load averages of about 40 and 55.

## Left
- Heartbeats are per task: 50,000 per second. One for each connection would divide that by the number of scans.
- ZooKeeper needs about 1.5 kB of heap for each job. Finished jobs could move to replicated files.
- Quota checks read all of a user's records. They need counters that are updated in the same commit as the record.
