# An unverified email address, a hung identity provider and a fractional duration

**Found by** independent model-run tests of clients and security, and of the code against its libraries, as leads.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With `user_claim: email`, someone who registered another person's address would be that user. | `email_verified` was ignored. | If the claim is present, it must be true. | `JwtVerifierTest` |
| A hung provider delayed a request by 5 s. | Keys that expired while no token arrived were fetched by the next request. | They are fetched every 20 s in the background. | `JwtVerifierTest` |
| pyvo's `job.execution_duration = 0.25` got status 400. | Only whole seconds were parsed. | A fraction is rounded up, because 0 means no limit. | `AsyncQueryTest` |

**Cost.** An idle coordinator also fetches the keys. The first token after a start, and one with an unknown key ID, still wait for the provider.
