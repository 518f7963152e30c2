# Two JWT subjects shared one mydb

- **Found by** an independent model-run test of clients and security, as a lead.
- **Symptom.** The subjects `a?` and `a\ud800` had the same personal tables.
- **Cause.** Names are hashed and stored as UTF-8, which replaces an unpaired surrogate by `?`.
- **Fix.** A token whose user claim is not valid Unicode is refused.
- **Cost.** None.
- **Test.** `AuthenticationTest.verifiesJwts`.
