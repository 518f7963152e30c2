# WRONG39: a download resumed across an upgrade is corrupt

- **Found by:** an independent model-run test of a rolling upgrade.
- **Symptom:** A client that sends `Range` without `If-Range` gets status 206 and bytes of another encoding, and pyarrow cannot read the file.
- **Cause:** The limit of [the earlier fix](parquet-bytes-changed-under-one-etag.md).

| case | state |
| --- | --- |
| begun on an older coordinator, resumed after its upgrade | Fixed. A job's record has the encoding version only if no older coordinator was known at its completion, and [other ranges are refused](wrong48-pieces-of-two-executions.md). |
| begun on an upgraded coordinator, resumed on an older one | Fixed. While an older one may be running, `DownloadRelay` sends that one's file. |
| the same, but the older one is unknown, does not answer or cannot be verified, or the URL has `ENCODING` | Fixed. The job's record first excludes older coordinators; see below. |

- **Options:** An older coordinator answers any range, so only its own bytes are safe. A redirect alone does not serve clients with credentials or behind a proxy. Refusing all such downloads would stop TAP clients for the whole upgrade.
- **Regression avoided:** The list of parts gave `ENCODING` for URLs of older coordinators, which ignore it and send other bytes. It now omits it during an upgrade.
- **Cost:** Relayed files are not paced, and have no size in the query log.
- **Regression of the fix:** An independent model-run test of a rolling upgrade got 503 with two certificates of one private authority, since the relay trusted only its own certificate and the JDK's authorities.
  `PeerVerifier` now also trusts the issuers in `certificate_file`, and a trusted certificate that names all hosts of its own. If the file has only the server's certificate, the authority's key is unknown, and 0.4.0 publishes its certificate
  on no authenticated channel. An equal issuer name proves nothing, so that peer gets no request. A client without credentials is redirected, which is safe since each resumption is redirected too, and is refused after the upgrade.
  Others got 503 (FAIL54), because clients drop credentials at a redirect. They now get the upgraded coordinator's own file. Test: `RelayCertificateTest`.
- **Tests:** `ResultDownloadTest.sendsOnlyFilesThatAnOutdatedCoordinatorCanResume`, against a stub of the older server. The stub had replaced a comparison with 0.4.0's checksum, which left CSV and TSV unchecked, although they are not relayed. That comparison is back.
  The relay also dropped `Retry-After`, `Location` and `WWW-Authenticate`.

## Excluding older coordinators

No timeout proves that an older coordinator is gone, and released code ignores new parameters. But it reads the job's record for each download.
So before an upgraded coordinator sends its own bytes, the stored record gets an invalid `result`, and the real one moves to a new field. A job that completes while no older coordinator is known is stored so at once,
since a download could also begin on one that returns. Versions 0.3.0 and 0.4.0 then fail each read of that result, and neither repair nor collect its files.

- **Rejected:** A higher format version of the record, which would also fail the user's job list on the older coordinator. A `RESULT_ID` that includes the encoding, which 0.3.0 ignores. Excluding always instead of relaying, which would fail the parts of one result on every older coordinator.
- **Cost:** One commit at the first such download of an earlier job. The older coordinator's error says that a stored message is malformed. Until the last coordinator is upgraded, `cluster health` can report these jobs as unverified. By reading, an older `skyshard` command cannot check them at all.
- **Limit:** A `CREATE TABLE` is not excluded, since its stored result is the table. Its download is one row, which older versions send without reading that field.
- **Test:** `JobFileCollectionTest.storesAResultThatOutdatedCoordinatorsCannotReadBeforeSendingItsOwnBytes`.
