# SEC1 and SEC5: another site could change data through a visitor's browser

**Found by** independent model-run tests of clients and security, and of the code against its libraries.

**How it showed.** SEC1: a hidden iframe, a link or a HEAD request executed `DROP TABLE`. SEC5: a page published a release on a server without
accounts, by a POST to `[::ffff:127.0.0.1]`.

**Cause.** `/tap/sync` executed any statement for GET and HEAD, and the guard took every navigation for a link. The guard also trusted a request without
`Sec-Fetch-Site`, which browsers omit for plain HTTP to most addresses.

**Fix.** `CREATE TABLE` and `DROP TABLE` need POST, so no GET route changes anything, and a redirect of one has status 307, which keeps the method.
Only a top-level navigation counts as a link. Without `Sec-Fetch-Site`, an `Origin` header must match the `Host` header or `public_url`; browsers send it with every POST and DELETE.

**Cost.** A program that sent these statements by GET must use POST. The text of a query by GET is split into tokens twice.

**Test.** `OtherSitesTest`.
