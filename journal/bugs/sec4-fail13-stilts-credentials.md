# SEC4 and FAIL13: STILTS did not get to send its credentials

**Found by** two independent model-run tests of clients and security.

**How it showed.** SEC4: with `allow_anonymous`, a STILTS user with credentials got 403 for `mydb`, and ran other queries as `anonymous`.
FAIL13: without it, every upload failed with "Error writing request body to server".

**Cause.** STILTS 3.4.7 sends credentials only after a 401, which an anonymous caller never got. It streams an upload as its first request, which Java's
`HttpURLConnection` cannot repeat after a 401. The server also closed the connection without reading that chunked body, which hid the status.

**Fix.** An anonymous caller gets 401 for `mydb`, already when it submits a job, and for another user's job. A chunked body is read to its end before an error.
The server cannot tell a STILTS that has credentials from one that has none, so `URL/auth/tap` serves TAP with a challenge on every route. With `interface=cap`,
STILTS meets that challenge at the capabilities, before its upload.

**What remains.** Under `URL/tap`, STILTS still runs queries on releases anonymously if that is allowed, and cannot upload if it is not. To accept
that upload, the server would have to store files from callers who have not authenticated.

**Cost.** These requests get 401 instead of 403, and an anonymous job on `mydb` is refused instead of ending in ERROR.

**Test.** `AuthenticationTest.challengesAnAnonymousCallerWhoNeedsAnAccount`, `SecuredServiceTest.acceptsAnUploadFromStilts`, `RequestParametersTest.readsAChunkedBodyToItsEndBeforeAnError`.
