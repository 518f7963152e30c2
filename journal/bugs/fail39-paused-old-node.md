# FAIL39: a paused 0.3.0 node returns after a derived load

**Problem.** A load checked only registered nodes for its formats. A worker and a coordinator of 0.3.0 that were paused during the first derived load registered again when they resumed.
Scans then failed with "release catalog has format version 2" until both were upgraded. Nothing was lost.

**Fix.** Loads and publications also count an outdated node for 10 minutes after it has left, unless it recorded a planned shutdown, as 0.3.0 does. Stopping the node therefore still unblocks them at once.

**Limit.** After a longer pause, or on a coordinator that started during it, the node counts as down and must be [upgraded before it runs again](fail37-load-during-upgrade.md). If such a worker returns, [its tasks move to other replicas](fail43-error-of-one-node.md). Such a coordinator fails the queries that it receives.

**No fix for that coordinator.** Its released code cannot read the new formats, and forwards no query because of them. The only way to keep it working is never to store them while it may return.
A crashed node cannot be told from a paused one, so one lost machine would block every load until an operator's command. It answers with an error, never with wrong rows or [mixed bytes](wrong39-resume-across-upgrade.md).

**Tests.** `ReleaseLoadTest`, with a simulated registration. Its `countsAnOutdatedCoordinatorThatWasPausedBeforeThisOneStarted` is expected to fail.
