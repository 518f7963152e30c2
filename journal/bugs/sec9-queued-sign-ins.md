# SEC9: wrong sign-ins for many names used up a coordinator's descriptors

- **Found by.** An independent model-run test of the password checks.
- **Symptom.** After 21,000 wrong sign-ins for distinct names from one address, the coordinator held 20,000 descriptors, its limit, and users with tokens could not connect.
- **Cause.** The queue of checks was bounded only for each name, and a request keeps its connection until its check.
- **Fix.** An address may have 2,048 requests that wait for a check. Beyond 4,096 in all, it may have one. Further sign-ins get 503.
  The first version counted checks, and an independent model-run test passed it by repeating a queued name and password.
- **Test.** `PasswordCheckerTest.boundsTheWaitingRequests`.
