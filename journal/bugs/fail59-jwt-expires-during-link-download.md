# FAIL59: a download with links fails once its JWT has expired (open)

- **Found by.** An independent model-run test of the clients.
- **Symptom.** With `download.port`, `skyshard job result` ended with `Expired JWT` at 244 of 314 MB. The same download through a coordinator completed.
- **Cause.** The coordinator writes all links at once, and they expire after two minutes. Their renewal is a new request, with the same token.
- **Tried and reverted.** In cb4f820a, the first response had a signed continuation, with which the expired JWT could read that one file for a day. It worked, but it gave up the promise that an expired token is refused.
- **Rejected.** Longer links would grant data without credentials for longer, and a failed worker would still need a renewal. The coordinator cannot pace the links, since all fit in the socket's buffers.
  The command has no refresh token. Using no links with a JWT would send nearly all downloads through the coordinators.
- **Test.** `ContinuationTest` is expected to fail.
