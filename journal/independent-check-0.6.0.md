# Independent check of the speed mechanisms of 0.6.0

A model that had not written them read prefilters, kept rows, routed uploads, the new joins, the scalar kernels and the chunk transfers, and aimed queries and faults at them
on real processes, with DuckDB as the reference. The cluster had four cores of a busy machine, so no latency was judged.

## Queries
The catalog had 40,000 objects with IDs above 2^53 and 1.9 million detections, two appends, and two replicas. One object had 150,000 detections, 300 shared a position, and fields lay on both poles and on ra = 0.
Columns had NULLs in whole chunks, both zeros and infinities. Uploads had 20,000 rows for one object, and texts of 400 kB.

| run | result |
| --- | --- |
| 267 distinct queries, most both with default settings and with direct reads, a read limit and exchanges of 1 MB | All equal. Seven differed until the reference's distance was exact at the pole. |
| 184 of them as jobs, eight at once, during nine faults drawn from killed workers and coordinators, pauses and flipped bits | All equal. |
| 12 matches with proper motion and extreme parallaxes and velocities, against a sum over all pairs in Skyshard itself | All equal. |
| 14 jobs with uploads of 67 MB that a last stage reads again, on coordinators of 1 GB | All completed. |
| The rolling upgrade from 68db5a18 to 6d3f5d68, with five queries of the new plans | No failure in 6,470 checks. |
| The same to 76fd1f68, which has the cluster version | No failure in 6,441 checks. |
| 19 pauses of two of three workers, for 0.7 to 2.5 s, under 1,564 lookups | No coordinator forwarded its queries, and no lookup failed. |
| An independent history checker, with 15 faults at a load average of about 190 | No wrong answer or loss. Three windows had slow lookups, four lookups were refused as overloaded, and one running sum over all detections exceeded the client's 120 s. Its record was not kept, so a hang is not excluded. An earlier run reached only two faults and could not check itself. |
| Its variant with bursts of jobs and reused table names, with 16 faults | No violation. |

These suspicions from reading were wrong: a takeover adopts partials of a renumbered stage (the output key hashes the plan); the plan cache replans with an earlier query's constants;
a value set misses the NULL of a row group without values; released uploads are read again without a reservation.

`RecoveryFuzzTest` now aims at the same moments in CI. Its first run needed 800 queries and 31 kills to hit them all, and its second 200 and 8.

## Seed 813, with 60 faults
It found [one bug](bugs/failed-cleanup-hides-a-write-error.md), and no wrong answer or loss. It does not settle [FAIL76](bugs/fail76-cone-waits-after-many-appends.md): the run reached 11 appends, and the symptom needs about 36.
From the 49th fault on the load average exceeded 200, and a load and two repairs missed their limits. Before that, single lookups took up to 3.1 s once the cluster was warm. Repeat it on an idle machine.

## Tests that had been changed
| test | verdict |
| --- | --- |
| `WideScanTest`, the replaced test of scan groups | As strict. |
| The count over an inequality | Two complementary counts could both have been wrong. It now checks the exact count and the plan. |
| `UploadThreadTest` | It had lost the accepted request with a spooled field, which is restored. |
| `ColumnSelectorTest` | Weaker, because the product is: another column replaces a selected one after 150 scans, where 0.5.0 needed 20. With a half-life of 300 scans, the columns of a replaced release can keep the cache for about 400 scans. This was computed, not measured, and is not fixed. |

## Left
- A nearest match compares a row whose position is NULL with all candidates, as 0.5.0 did.
- At a load average of 250, `ShortFaultRunTest` once reported 41 broken connections on a coordinator that was not killed, all ending within 2 s of its peer's kill. Every request had stalled for up to 9 s,
  and five requests could not connect at all, so it had probably taken itself for isolated, and redirected them to that peer, whose sockets were still open. The wait after a peer's report is not on that path. The logs were not kept; they are now.
  A cold cluster at a load average of 180 logged "no node answers" twice without any fault. The decision to redirect should discount the time in which the coordinator itself had no processor.
