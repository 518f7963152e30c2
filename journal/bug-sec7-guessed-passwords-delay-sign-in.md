# SEC7: a stream of guessed passwords delays or refuses a first sign-in (open)

**Found by** an independent model-run test of the clients.

**How it shows.** With 100 connections that each guess for another name, a user's first query with a password takes 5 s. With 100 new guesses each second for one name, that user's right password gets 503.
Tokens and passwords that were verified in the last ten minutes of use are not affected.

**Cause.** Each guess costs a bcrypt check, and the server cannot tell it from a right password before that.

**Why it is open.** One queue for all unknown names would reveal which names exist, and would not help against guesses for real ones. Turns by client address would help, except behind a proxy; that was not attempted.

**Test.** `PasswordCheckerTest.checksTheRightPasswordOfANameWhoseWrongOnesQueue` is expected to fail.
