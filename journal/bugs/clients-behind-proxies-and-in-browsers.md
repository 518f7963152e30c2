# Three faults of clients behind a proxy, under /auth/tap and in a browser

**Found by** an independent model-run test of the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Behind nginx with its defaults, pyvo and STILTS got 504 on long jobs. | `WAIT=-1` blocked for 60 s, which is the proxy's timeout. | It blocks for 25 s. | `AsyncQueryTest.endsAnUnlimitedWaitBeforeAProxyTimesOut` |
| With `allow_anonymous`, pyvo got 401 for a table's columns under `/auth/tap`. | pyvo requests omitted columns without its credentials, which that prefix requires. | The list of tables has all columns there. | `AuthenticationTest.listsAllColumnsUnderThePrefixThatRequiresCredentials` |
| After a sign-out, Back showed the former user's rows. | The browser restored the page from its cache. | A restored page is loaded again. | `ConsoleTest.clearsAPageThatReturnsFromTheBrowsersCache` |

**Cost.** A waiting client polls every 25 s, and Back no longer shows the last result.
