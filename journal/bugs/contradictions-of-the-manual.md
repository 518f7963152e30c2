# Contradictions and weakened promises of the manual

An independent model-run review of 0.4.0's documents listed 19 contradictions (CT) and 22 promises that were weaker than in 0.3.0 (WK). The verdicts are from reading the documents and the code.

| rows | verdict |
| --- | --- |
| CT1, CT8 | A bug: [FAIL57](fail57-overload-refuses-synchronous-scans.md). The table of statuses now names the 503 of an overload. |
| CT2 | The guarantee keeps its two exceptions. K8 and K18 are bugs, not exceptions. |
| CT3, WK6 | Bugs: WRONG39, which is fixed, and FAIL39. |
| CT4 | The manual no longer has the operator delete such a directory (LOSS39). |
| CT5, WK3 | A bug: K8. |
| CT6, WK13 | A bug, fixed: a derived release could be staged although an inherited file had no replica. `InheritedReplicas` now uses the definition of a health check, has the workers checksum or fetch each replica that fails it, and refuses a file that none of its workers has. That costs one size check of all files, and the load waits for the repair of a live worker. A worker that is down cannot verify anything, and 0.4.0 promises that the load succeeds then, even if it has a chunk's only replica. The test is in `SharedFileTest`. |
| CT7, WK12 | The sentence is restored. It holds for every file that a job's record lists, and for a job without a record, which only a tombstone's removal leaves within one generation. It cannot extend to failed and replaced writes: a personal table never gets a tombstone, so its replaced replicas would stay for ever, and failed uploads, which no quota counts, could fill the disks. |
| CT9, CT10, CT12 to CT19 | One of the two statements omitted a case, and now names it. The product is unchanged. |
| CT11, WK5 | The changelog omitted the new default. It stays, because at the peak the alternative refused 1,465 lookups ([peak-day-tail.md](../peak-day-tail.md)). It does not apply to workers that other machines can reach. |
| WK1 | Stored data of every version opens. A rolling upgrade across several versions would need code only for old programs. |
| WK2 | A bug where it refuses what could be answered in time: FAIL40. |
| WK4 | A bug: K18. |
| WK7, WK15 | Refusals that replace a corrupt file or a wrong answer. Each error gives the correction. |
| WK8 | It applies only with `download.port`, which is off by default. |
| WK9 to WK11, WK14, WK16, WK19 to WK22 | They describe a changed mechanism or a limit that existed before. No guarantee depends on the earlier wording. |
| WK17 | A list of words and a FITS file with a wrong checksum have the same bytes as another table and as a damaged file. FAIL13 keeps its test that is expected to fail. |
| WK18 | The reader still refuses other bytes after the last gzip member, and the manual says so again. |
