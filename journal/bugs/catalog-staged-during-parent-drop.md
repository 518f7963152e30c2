# A value-added catalog was staged during the drop of its parent

- **Found by.** An independent model-run reading of the code.
- **Symptom.** The parent would stay in the state `dropping`, since a catalog depended on it.
- **Cause.** Staging checked the state of the parent, but not its pending switch.
- **Fix.** A pending drop counts as a drop, so the load fails and names the parent.
- **Cost.** None.
- **Test.** `ReplicaRepairTest.refusesToStageValueAddedCatalogWhileDropOfItsParentIsPending`.
