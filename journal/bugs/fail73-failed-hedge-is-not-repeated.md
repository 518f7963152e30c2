# FAIL73: a lookup waited for a paused worker after its hedge had failed

- **Found by:** an independent model-run test of the core, and by reading for the cause of [FAIL76](fail76-cone-waits-after-many-appends.md).
- **Symptom:** With one replica paused and the next damaged, a lookup took 4.7 s, until the paused worker left the membership, although the third replica was intact.
- **Cause:** A task was hedged once. Its units still counted as assigned when the duplicate failed, or when no other replica had been reachable at that moment.
- **Fix:** A slow task's units that no later task has are hedged again after ten hedge delays. The same lookups take 0.5 s. `IdLocator` already repeated its requests.
- **Tests:** `HedgingTest`.
