# Contradictions and weakened promises of the manual

An independent model-run review of 0.4.0's documents listed 19 contradictions (CT) and 22 promises that were weaker than in 0.3.0 (WK). The verdicts are from reading the documents and the code.

| rows | verdict |
| --- | --- |
| CT1, CT8 | A bug: [FAIL57](fail57-overload-refuses-synchronous-scans.md). The table of statuses now names the 503 of an overload. |
| CT2 | The guarantee keeps its two exceptions. K8 and K18 are bugs, not exceptions. |
| CT3, WK6 | Bugs: WRONG39 and FAIL39. |
| CT4 | The manual no longer has the operator delete such a directory (LOSS39). |
| CT5, WK3 | A bug: K8. |
| CT6, WK13 | A derived release verifies the files that it adds, in as many failure domains as any load. Reading its base again would make each nightly append cost a full pass. |
| CT7, WK12 | Both rules hold: listed files need the tombstone, and others the proof that no commit can list them. |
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
