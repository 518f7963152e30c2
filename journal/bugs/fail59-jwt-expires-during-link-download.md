# FAIL59: a download with links failed once its JWT had expired

- **Found by.** An independent model-run test of the clients.
- **Symptom.** With `download.port`, `skyshard job result` ended with `Expired JWT` at 244 of 314 MB. The same download through a coordinator completed.
- **Cause.** The coordinator writes all links at once, and they expire after two minutes. Their renewal was a new request, with the same token.
- **Fix.** The first response has a continuation: a signature of its path, its Authorization header and an expiry a day later. With it, the two download routes ignore that JWT's expiry, and check everything else.
- **Rejected.** Longer links would grant data without credentials for longer, and a failed worker would still need a renewal. The coordinator cannot pace the links, since all fit in the socket's buffers.
  The command has no refresh token.
- **Cost.** Whoever has both an expired token and its continuation can read that one file for a day. One HMAC for each download with links. An older command or coordinator behaves as before.
- **Tests.** `AuthenticationTest.acceptsAnExpiredJwtOnlyToContinueItsOwnDownload`, `ContinuationTest` and `LinkSignerTest.acceptsAContinuationForOneDay`.
