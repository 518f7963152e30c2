# K9: a publish could overtake a coordinator that had not loaded the manifest

- **Found by.** The project's fault test (seed 9706).
- **Symptom.** Lookups stalled for 6 s when two workers paused just before `publish`. The cause was inferred from the code, and
  the seed does not repeat it.
- **Cause.** `publish` waited for leases that listed the release as not loaded, but a lease that was last renewed before the
  staging listed nothing.
- **Fix.** It also waits for leases with an older catalog version. The wait still ends after 15 s, which outlasts a paused holder,
  so that one coordinator cannot block every publication. A coordinator that needs longer for a manifest still delays its lookups
  until it has it.
- **Cost.** None: the switch waited for those leases anyway.
- **Test.** `ReleaseCatalogTest.publishWaitsForCoordinatorThatHasNotSeenTheStaging`.
