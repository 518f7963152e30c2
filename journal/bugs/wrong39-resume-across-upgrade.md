# WRONG39: a download resumed across an upgrade is corrupt

- **Found by:** an independent model-run test of a rolling upgrade.
- **Symptom:** A client that sends `Range` without `If-Range` gets status 206 and bytes of another encoding, and pyarrow cannot read the file.
- **Cause:** The limit of [the earlier fix](parquet-bytes-changed-under-one-etag.md).

| case | state |
| --- | --- |
| begun on an older coordinator, resumed after its upgrade | Fixed. A job's record has the encoding version only if no older coordinator was known at its completion, and [other ranges are refused](wrong48-pieces-of-two-executions.md). |
| begun on an upgraded coordinator, resumed on an older one | Fixed. While an older one may be running, `DownloadRelay` sends that one's file, or 503 if it does not answer. |

- **Options:** An older coordinator answers any range, so only its own bytes are safe. A redirect alone does not serve clients with credentials or behind a proxy. Refusing all such downloads would stop TAP clients for the whole upgrade.
- **Regression avoided:** The list of parts gave `ENCODING` for URLs of older coordinators, which ignore it and send other bytes. It now omits it during an upgrade.
- **Cost:** Relayed files are not paced, and have no size in the query log. After a crash or pause of the last older coordinator, these downloads get 503 until it is upgraded or 10 minutes pass, unless their URL has `ENCODING`.
- **Regression of the fix:** An independent model-run test of a rolling upgrade got 503 with two certificates of one private authority, since the relay trusted only its own certificate and the JDK's authorities.
  `PeerVerifier` now also trusts the issuers in `certificate_file`, and a trusted certificate that names all hosts of its own. If the file has only the server's certificate, the authority's key is unknown, and 0.4.0 publishes its certificate
  on no authenticated channel. An equal issuer name proves nothing, so that peer gets no request. A client without credentials is redirected, which is safe since each resumption is redirected too, and is refused after the upgrade.
  Others get 503 with the remedy, because clients drop credentials at a redirect. Test: `RelayCertificateTest`.
- **Not covered:** An older coordinator that the upgraded one has never seen, or that returns after those 10 minutes, and a URL with `ENCODING` that is resumed on an older one.
- **Tests:** `ResultDownloadTest.sendsOnlyFilesThatAnOutdatedCoordinatorCanResume`, against a stub of the older server.
