# FAIL51: a slow identity provider refused known keys

- **Found by:** an independent model-run test of sign-in.
- **Symptom:** Requests with a JWT got 503 while the provider sent its keys very slowly.
- **Cause:** The library's timeout limits each read, and the fetch holds its cache's lock.
- **Fix:** The whole fetch ends after 7.5 s, before the waiting requests time out. The cached keys then serve as in any outage.
- **Cost:** A request that needs the expired cache waits for that timeout, as it does for a provider that hangs.
- **Test:** `JwtVerifierTest.acceptsATokenOfAKnownKeyDuringASlowFetch`.
