# Groups, proprietary releases and reloaded accounts

## Problem
Every user could read every published release, a change of accounts needed a restart, and Prometheus needed an operator's token.

## Readers
| where a release's readers are stored | why not |
| --- | --- |
| The HTTP configuration | Each coordinator has its own copy, so one stale file would expose the data. |
| The manifest | Changing them would change the release's hash. |
| **The release's record in the catalog** | Every coordinator caches it under a lease, so a query needs no further request. |

`release set` writes the record, and waits until every valid lease has that version. A publication's pending switch was not needed: no promise
requires all coordinators to change at one moment. A coordinator without a quorum still serves named releases from its cache, with the readers that it last saw.

`ReleaseStatus.selectReadable` is the one rule. `QueryContext` applies it to the names that the planner sees, to each pin and to TAP_SCHEMA, and `ClusterBackend` to VOSI and the console.
A cached plan repeats its calls of the context, so it cannot bypass the check. A hidden release gives the error of a missing one.
An empty `--readers` is refused, because an unset shell variable must not make a release public.

A request carries its user's groups to a peer and into the job's record. When a job is planned, an account's groups are read again. Those of an identity provider's user
cannot be, as with the operator role. Quotas and weights apply between requests, so they use the groups of the user's latest token on that coordinator, or else those of the job.

## Reloading
The file is polled once a second, and applied when two polls agree: a partly written file can be valid YAML that lacks accounts. Signals and watch events were not used, since
they miss replaced symbolic links or need access to each host.

- Whether credentials are required is fixed at the start. Otherwise emptying `users` would switch authentication off.
- The cache of verified headers belongs to one version of the file. The cache of bcrypt outcomes survives, since its key includes the stored hash, so a reload causes no burst of checks.

## Left
- Weights divide the coordinators' scan slots. The workers' shares of processor time are still equal for each user.
- `release load --publish` cannot name readers, so a proprietary release takes three commands.
- Forwarding of the groups to a peer, and a takeover of a job with groups, have no test on real processes.
