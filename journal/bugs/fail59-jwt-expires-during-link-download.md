# FAIL59: a download with links failed once its JWT had expired

- **Found by.** An independent model-run test of the clients.
- **Symptom.** With `download.port`, `skyshard job result` ended with `Expired JWT` at 244 of 314 MB. The same download through a coordinator completed.
- **Cause.** The coordinator writes all links at once, and they expire after two minutes. Their renewal is a new request, with the same token.
- **Tried and reverted.** In cb4f820a, the first response had a signed continuation, with which the expired JWT could read that one file for a day. It worked, but it gave up the promise that an expired token is refused.
- **Rejected.** Longer links would grant data without credentials for longer, and a failed worker would still need a renewal. The coordinator cannot pace the links, since all fit in the socket's buffers.
  The command has no refresh token. Using no links with a JWT would send nearly all downloads through the coordinators.
- **Fix.** The client reads the JWT's expiry. From 10 minutes before it, the longest pause that a coordinator allows a reader by default, it requests the file or its rest without links. That one response needs no further authentication.
- **Cost.** Those bytes pass through the coordinator; with tokens that live at most 10 minutes, all do. A part that starts after the expiry is still refused, as without links.
- **Tests.** `ContinuationTest` and `SegmentInputStreamTest.readsTheRestFromTheCoordinatorBeforeTheTokenExpires`.
