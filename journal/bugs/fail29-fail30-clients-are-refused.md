# FAIL29 and FAIL30: valid requests of TAP clients were refused

- **Found by.** An independent model-run test of the clients.
- **Symptom.** FAIL29: with a service URL that ends in `/tap/`, pyvo, astroquery and STILTS got an HTML page with status 400. FAIL30: pyvo could not sign in with a password such as `pässwörd`.
- **Cause.** The clients request `/tap//sync`, and Jetty refuses empty segments by default. Python's `requests` encodes Basic credentials in Latin-1, and the server decoded only UTF-8.
- **Fix.** The one empty segment after `/tap` is ignored; any other gets status 404. Credentials that are not valid UTF-8 are read as Latin-1.
- **Cost.** None.
- **Tests.** `AuthenticationTest.acceptsAServiceUrlWithAFinalSlashWithoutSkippingAuthentication` and `acceptsAPasswordInLatin1AsPyvoSendsIt`.
