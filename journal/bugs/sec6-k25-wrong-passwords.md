# SEC6 and K25: one user's wrong passwords delayed other users

**Found by** an independent model-run test of clients and security. K25 was a documented limit.

**How it showed.** While 100 threads sent an outdated password, another user's lookup with a correct one took 8.6 s, and again every 10 minutes.

**Cause.** All password checks shared one queue in order of arrival. Wrong passwords were checked again each time, and a verified one expired however often it was used.

**Fix.** `PasswordChecker` checks each pair of name and password once, and gives one name at most one of its two threads. Verified credentials expire only when unused;
accounts change only at a restart, and a JWT has its own expiry.

**K25.** There is still no lockout, on purpose: anyone could lock out any user with it. Guesses for one name are now limited to one bcrypt check at a time on each coordinator.
Wrong passwords under many different names still take turns with a user's first request. For the download after a deletion, see [X14](x14-download-after-deletion.md).

**Cost.** Up to 100,000 remembered outcomes.

**Test.** `PasswordCheckerTest`.
