# Parameters with a file name were ignored, and bytes that are not UTF-8 were replaced

**Found by** an independent model-run test of clients and security, as two leads.

**How it showed.** `RELEASE=dr1` in a multipart part with a file name, which Python's `requests` gives to every field in `files`, was answered from dr2.
A raw Latin-1 byte in a URL became U+FFFD, so the query compared with another string.

**Cause.** `RequestParameters` took every part with a file name for a table, and skipped a part above 16 MiB. Jetty replaces invalid raw bytes in a URL.

**Fix.** Every part is a parameter unless `UPLOAD` refers to it. It is decoded strictly on first use, so an unknown part may hold anything. Parameters above
16 MiB in total, and a URL with a raw U+FFFD, get status 400.

**Cost.** A U+FFFD in a URL must be percent-encoded, as URLs require.

**Test.** `RequestParametersTest`.
