# A start from old metadata disks deleted results

**Problem.** All members were started once from copies of their directories, as after mounting the wrong snapshot, and then from the current ones.
A personal table from after the copy had lost every replica within 10 s. Version 0.3.0 kept it. The store had the same identity and no forced start, so
the [collector](../job-file-collection.md) took the missing record for a deletion. The guarantees assume that a majority keeps its disks, but a
reversible mistake must not destroy data that cannot be replaced.

**Options**, compared by reasoning:
- Replace the generation at each election. Unlisted parts of a job that was deleted shortly before any election would stay forever.
- Exempt the jobs that were created while the store recorded nothing. That depends on clocks.
- **Chosen:** the store counts each worker's reports, and the worker keeps the count in `skyshard-report-receipt`. Only that worker raises it, so a lower count
  in the store proves a loss, and the same commit replaces the generation. That commit replaces the report's write barrier, so there is no further quorum write.

**Limit.** A worker that has sent no report since the copy was taken proves nothing. [LOSS38](loss38-older-metadata-deleted-newer-files.md) covers that case.

**Test.** `JobFileCollectionTest`.
