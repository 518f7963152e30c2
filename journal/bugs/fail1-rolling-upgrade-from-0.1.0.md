# FAIL1: a rolling upgrade from 0.1.0 failed lookups and jobs

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** Once all replicas of a chunk were upgraded, queries failed with "no reachable replica", while `cluster health` succeeded.

**Cause.** A worker accepted only its own plan version, and a 0.1.0 coordinator takes the refusal for a missing replica.

**Fix.** A worker runs plans of version 2 exactly as 0.1.0 does. A comparison of the two sources found these differences:

| part | difference | handling |
| --- | --- | --- |
| partition hashes, range boundaries, aggregate states, routed rows | none | |
| frames | 0.1.0 cannot read packed ones | They are not packed for such a plan. |
| galactic coordinates | two arguments fewer | `Version2Plans` adds them. |
| `ATAN2`, `POWER`, `DISTANCE` | The last bit differs, so `GROUP BY` or `DISTINCT` would split equal keys. | `Version2Kernels` has the former rounding; `POWER` and `DISTANCE` matched 0.1.0 on 3 million arguments each. |
| names of partial results | no series | A request for one is answered as for any lost partial. |
| `publish` and `drop` | Neither version saw the other's announcement, so a coordinator could default to the previous release just after `publish` had returned. | A new coordinator also sets and obeys `switch_id`. |
| loads | The protocols are unrelated, and each side rejects the other's first request. | A load uses only workers of its coordinator's version. |

A new coordinator exits while a 0.1.0 worker is registered. Since 202bcee no plan, hash, state or frame has changed its meaning; a worker refuses to
measure a Parquet result for another encoding version, and the coordinator then measures it itself.

The mixed run also showed that a 0.1.0 worker fails its running queries with "interrupted" when it stops in order. That code is released, so the
procedure stops those workers with SIGKILL.

**Cost.** The three functions are scalar, and shuffles are unpacked, until the coordinators are upgraded. A 0.1.0 worker that starts after the upgrade
serves no query, like one that is down, and `cluster health` names it.

**Test.** `Version2TaskTest`, `ReleaseCatalogTest.seesAPublishByACoordinatorOfTheFirstReleaseAtOnce`, and `testing/tools/run_rolling_upgrade.py` on real
processes of both versions. That run gave wrong answers when the former rounding was left out, or a hash or range boundary was changed.

An independent model-run test of this fix found that a coordinator took a starting worker at a fixed port for one of 0.1.0, and exited. The check now requires a method that 0.1.0 has (`VersionCheckTest`).

**Removed in 0.4.0.** Rolling upgrades now start from 0.3.0, which has all of the above. A worker fails a plan of version 2 with an error that is not retried, so that its
message reaches the user (`TaskExecutorTest`).
