# A coordinator kept a lost release as current after a forced start

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `metadata force-start` lost `publish dr2` while a coordinator was paused. After `publish dr3`, that coordinator went on answering from dr2.

**Cause.** A lease's renewal checked only the catalog's version, which the forced start had set back and the next publication had raised to the same number.

**Fix.** A renewal after the lease has lapsed also compares the contents.

**Cost.** One read after an outage.

**Test.** `CatalogLeaseTest`.
