# WRONG39: a download resumed across an upgrade is corrupt

- **Found by:** an independent model-run test of a rolling upgrade.
- **Symptom:** A client that sends `Range` without `If-Range` gets status 206 and bytes of another encoding, and pyarrow cannot read the file.
- **Cause:** The limit of [the earlier fix](parquet-bytes-changed-under-one-etag.md).

| case | state |
| --- | --- |
| begun on an older coordinator, resumed after its upgrade | Fixed. A job's record has the encoding version only if no older coordinator was known at its completion, and [other ranges are refused](wrong48-pieces-of-two-executions.md). |
| begun on an upgraded coordinator, resumed on an older one | Fixed. While an older one may be running, `DownloadRelay` sends that one's file, or 503 if it does not answer. |

- **Options:** An older coordinator answers any range, so only its own bytes are safe. A redirect does not help, since a client resumes from the original URL. Refusing all such downloads would stop TAP clients for the whole upgrade.
- **Regression avoided:** The list of parts gave `ENCODING` for URLs of older coordinators, which ignore it and send other bytes. It now omits it during an upgrade.
- **Cost:** Relayed files are not paced, and have no size in the query log. After a crash or pause of the last older coordinator, these downloads get 503 until it is upgraded or 10 minutes pass, unless their URL has `ENCODING`.
  With TLS, the peer's certificate must be this coordinator's own, or trusted by the JDK.
- **Not covered:** An older coordinator that the upgraded one has never seen, or that returns after those 10 minutes, and a URL with `ENCODING` that is resumed on an older one.
- **Tests:** `ResultDownloadTest.sendsOnlyFilesThatAnOutdatedCoordinatorCanResume`, against a stub of the older server.
