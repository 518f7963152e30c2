# Usage totals and long job histories

**Problem.** Each coordinator cached the usage of every job of a user with a quota. It read all the user's records for the first check, and again after
each reconnection, 30 idle minutes or an eviction.

**Method.** `RetainedJobs` wrote a million jobs of 10,000 users into three members with 3 GB of heap; the largest user has about 100,000. One coordinator
had 1.5 GB of heap. The jobs' holders did not exist, so no file was verified. The machine was shared.

| measure, for the largest user | before | after |
| --- | --- | --- |
| First submission under a quota after a coordinator's start, three alternating runs | 20.1, 22.0, 22.3 s | 0.26, 0.33, 0.22 s |
| The same if the records have never been counted, one run | | 25.7 s |
| The list with `PHASE=COMPLETED&LAST=10`, one run; it now stops at the last match | 20.5 s | 0.11 s |

**Options**, compared by reasoning:
- One counter for each user, updated by compare-and-set. All anonymous jobs would conflict on one entry.
- A field in each record that says what has been counted. An upgrade would rewrite every record.
- **Chosen:** each commit creates an entry with the job's usage before and after, and `UsageLedger` merges them into a base every second. A count of the records
  needs no lock: for a job that has entries, it takes the usage before the first. That also handles coordinators of 0.3.0, which write none.

**Not built.** Moving ended records out of the store. A member had 1.4 GB of live heap, and an empty one copied the snapshot of 894 MB in 13 s of the 60 s allowed.
The coordinator served after 5 s, and had read all records within 8 minutes, with 269 MB of live heap.
A member still traverses a user's subtree for `HeapQuota`, but only if the store is above two thirds of its capacity.
