# Simultaneous jobs that each fit `max_stored_bytes` all failed

**Found by** an independent model-run test of the clients.

**How it showed.** Of four simultaneous jobs, of which the quota allowed one, none completed in 2 of 14 rounds.

**Cause.** Each job publishes its size and then reads the others'. All could see the excess before any had failed.

**Fix.** A job that fits beside the completed and the older jobs continues while newer ones fail, for up to 30 s. It still completes only when the whole sum fits.
Afterwards exactly one job completed in each round.

**Cost.** The sum of running jobs can exceed the quota for 30 s longer. If a newer job stores nothing more and does not end in that time, the older one fails as before.

**Test.** `ByteQuotasTest`.
