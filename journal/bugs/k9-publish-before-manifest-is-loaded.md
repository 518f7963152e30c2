# K9: a publish could overtake a coordinator that had not loaded the manifest

- **Found by.** The project's fault test (seed 9706).
- **Symptom.** Lookups stalled for 6 s when two workers paused just before `publish`. The cause was inferred from the code, and
  the seed does not repeat it.
- **Cause.** `publish` waited for leases that listed the release as not loaded, but a lease that was last renewed before the
  staging listed nothing.
- **Fix.** It also waits for leases with an older catalog version. The wait still ends after 15 s, which outlasts a paused holder,
  so that one coordinator cannot block every publication. A coordinator that needs longer for the current release's manifest
  forwards its synchronous queries to a peer after 0.7 s, like one that is cut off. So that such a peer exists, `publish` waits another 60 s for
  the first coordinator to have the manifest, and otherwise fails without a change.
- **Limit.** Queries that name an external catalog or another release still wait for that manifest on their coordinator.
- **Cost.** A release whose manifest no coordinator can read cannot be published.
- **Tests.** `ReleaseCatalogTest.publishWaitsForCoordinatorThatHasNotSeenTheStaging`, `HungCoordinatorFileTest.answersLookupsWhileTheManifestOfThePublishedReleaseHangs`.
