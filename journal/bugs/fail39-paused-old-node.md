# FAIL39: a paused 0.3.0 node returns after a derived load

**Problem.** A load checked only registered nodes for its formats. A worker and a coordinator of 0.3.0 that were paused during the first derived load registered again when they resumed.
Scans then failed with "release catalog has format version 2" until both were upgraded. Nothing was lost.

**Fix.** Loads and publications also count an outdated node for 10 minutes after it has left, unless it recorded a planned shutdown, as 0.3.0 does. Stopping the node therefore still unblocks them at once.

**Second fix.** After a longer pause, or on a coordinator that started during it, the node counted as down, and failed queries once it returned. Since 0.6.0 the [cluster version](../cluster-version.md) refuses its registration.

**Tests.** `ReleaseLoadTest`, with a simulated registration. `ClusterVersionTest`.
