# One user's costly lookups closed the gate for all users

**Found by** a model-run test. One user repeated lookups on 300 connections, and another sent 20 single rows per second for 10 s, to three workers of 2 cores on a busy machine.

| the first user's lookups | the second user's refused lookups: 0.3.0 | before the fix | after it, two runs |
| --- | --- | --- | --- |
| medians of 100 light curves | 0 of 161 | 29 of 182 | 0 of 215 |
| pairs within 30 light curves | 0 of 253 | 84 of 205 | 0 of 386 |

**Cause.** The limits of [K18](k18-overload-exceeds-two-seconds.md) applied to every user. Workers share their slots fairly, so the second user's lookups would not have waited there.

**Fix.** A user with less than a quarter of the users' mean number of executing lookups waits only for the coordinator's processors. A fixed exemption for each user was rejected, since a thousand
users would then disable the limits. With the mean, each admitted user makes the next exemption harder to get. The first user's excess is still refused.

**Tests.** `QueryGateTest`.
