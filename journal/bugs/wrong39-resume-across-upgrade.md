# WRONG39: a download resumed across an upgrade is corrupt

- **Found by:** an independent model-run test of a rolling upgrade.
- **Symptom:** A client that sends `Range` without `If-Range` gets status 206 and bytes of another encoding, and pyarrow cannot read the file.
- **Cause:** The limit of [the earlier fix](parquet-bytes-changed-under-one-etag.md).

| case | state |
| --- | --- |
| begun on an older coordinator, resumed after its upgrade | Fixed. A job's record has the encoding version only if no older coordinator was known at its completion, and [other ranges are refused](wrong48-pieces-of-two-executions.md). |
| begun on an upgraded coordinator, resumed on an older one | Open, since the older one answers. The upgraded one would have to relay its bytes, or refuse all such downloads during an upgrade. |

- **Tests:** `ResultDownloadTest.sendsOnlyFilesThatAnOutdatedCoordinatorCanResume` is expected to fail.
