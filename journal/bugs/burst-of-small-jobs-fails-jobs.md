# A burst of small jobs ended many of them in ERROR

**Found by** an independent model-run test of the core.

**How it showed.** Of 3,000 to 4,000 cone searches that one user submitted as jobs, 15 to 50% failed with "lost its node 8 times", although no node was lost. Another user's lookups took up to 4 s.

**Cause.** An interactive job passed no admission, so thousands executed at once. Tasks that timed out in that overload counted as lost nodes.

**Fix.** A coordinator executes two interactive jobs for each worker, and at least 24. One user gets three quarters of them. A `DROP TABLE` is exempt: an independent model-run test of this fix
showed one waiting for 72 s behind jobs that needed the space it would free.

**Cost.** The others wait in phase QUEUED.

**Test.** `InteractiveJobsTest`.
