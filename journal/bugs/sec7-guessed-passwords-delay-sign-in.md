# SEC7: a stream of guessed passwords delayed or refused a first sign-in (open for a shared address)

**Found by** an independent model-run test of the clients.

**How it showed.** With 100 connections that each guess for another name, a user's first query with a password took 5 s. With 100 new guesses each second for one name, that user's right password got 503.
Tokens and passwords that were verified in the last ten minutes of use were not affected.

**Cause.** Each guess costs a bcrypt check, and the server cannot tell it from a right password before that. Only names took turns, and the guesser chooses those.

**Fix.** Each client address has its own queues of names, and gets at most two of three threads. Unknown names are treated like known ones, so nothing reveals which exist.
Beside up to 200 guesses each second from another address, half of them for the same name, a first sign-in took 0.1 s.

**Cost.** Guesses from several addresses can occupy three cores instead of two.

**What remains.** Guesses from the user's own address, as behind a proxy, have the old effect. Guesses from many addresses delay a first sign-in, but do not refuse it.
`X-Forwarded-For` cannot replace the address, since no setting names the proxies that may be trusted.

**Test.** `PasswordCheckerTest.checksAPasswordFromAnotherAddressWhileWrongOnesQueue`. `checksTheRightPasswordOfANameWhoseWrongOnesQueueFromTheSameAddress` is expected to fail.
