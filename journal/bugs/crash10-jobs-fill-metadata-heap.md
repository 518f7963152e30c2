# CRASH10, remainder: one user's jobs could exhaust the metadata members

**Found by.** The author of the first fix of CRASH10.

**Symptom.** Without a quota, enough stored jobs ended every member with an `OutOfMemoryError`.

**Cause.** Nothing related the job records to the members' heap.

**Fix.** A coordinator asks the members how much a user's records may grow, 256 kB at a time. The capacity is 80% of the smallest member's heap
beyond 48 MB. A user may have twice what is still free, so the first gets two thirds, the next two thirds of the rest, and the sum stays below
the capacity. Users with under 256 kB share a further 5%. Without an allowance, new jobs and the start or growth of pending ones are refused, and
running jobs keep their list of result parts in a file. Deleting, aborting and `DROP TABLE` always work.

**Cost.** One request to the members for each user and 30 s or 256 kB. A user is refused at about half of the heap. Members of an earlier version set no limit.

**Test.** `MetadataCapacityTest`.
