# WRONG7: the command took a proxy's redirect for success

**Found by** an independent model-run test of clients and security.

**How it showed.** Behind a proxy that redirects HTTP to HTTPS, `query -o` wrote the proxy's page as the result, `query --detach` printed the job ID `async`, and
`job delete` and `release publish` reported changes that had not happened. All exited with 0.

**Cause.** `TapClient` accepted every status below 400, and never checked that the answer was the server's.

**Fix.** Success is a 2xx status, or the 303 with which UWS confirms a change: its `Location` is a job or the job list, and not the request's own path.
A result must have `Skyshard-Row-Count`, and `publish` and a cancellation check the body, so a login page with status 200 fails too. The error names the redirect's target.
Following redirects was rejected, since it would send credentials to another server. There is no cost.

**Test.** `ClientCommandTest.failsIfAProxyAnswersInsteadOfTheServer`.
