# FAIL35: a worker that restarted under another advertised host refused its directory from then on

**Found by.** An independent model-run test of the operator's procedures.

**Cause.** The predecessor's registration had not expired, so the worker probed its address, and answered that probe itself. The guard against this compared
addresses as text. The worker therefore recorded that another running node had its ID.

**Fix.** The reply has the incarnation of the process that answers, and a node disregards its own. It waits for the old registration to expire.
Requiring the incarnation of the registration instead would have missed a running node of 295433e3, which sends none. Resolving both names
would have missed a second interface. Leaving the host out of the directory's location would have let a cloned machine displace its original.

**Test.** `DirectoryIdentityTest.restartsUnderAnotherAdvertisedHost`.
