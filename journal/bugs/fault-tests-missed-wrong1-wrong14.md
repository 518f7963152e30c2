# The fault test and the simulation missed WRONG1 and WRONG14

- **Found by.** The independent model-run tests that found both bugs.
- **Cause.** Simulated workers adopted no task and read no routed input, and simulated jobs had no planning. The fault test's tables were small enough
  for the coordinator to route, no job read one, and its random faults rarely hit the milliseconds of planning.
- **Fix.** New cases beside the unchanged ones. `MatchSimulation` runs the production scheduler, `AdoptableTasks`, `openRoutedInput`, commit of the pins and
  comparison of saved sources; its loop of attempts is a model of `JobRun`. `AimedFaultTest` uses real processes and a debugger.

| test | code | outcome |
| --- | --- | --- |
| 5,000 simulated schedules | today's | All pass; 1,258 adopt chunks, and 869 have a failed planning and a replaced table. |
| | with 7f7349b (WRONG1) reverted | 170 have duplicate pairs. |
| | with the fix of WRONG14 undone: tasks start after a failed commit, and neither ledgers nor output keys name the table | 146 mix two versions, and 163 have another version than their record names. |
| `adoptsPartOfRoutedMatches` | 202bcee | Fails in 2 of 2 runs: 147,391 pairs instead of 146,365 in the first. |
| `readsOneReleaseAfterOutageDuringPlanning` | 202bcee | Fails in 2 of 2: the jobs name dr2, and have the answers of dr1. |
| `readsOneTableAfterOwnerIsLostDuringPlanning` | 202bcee | Fails in 1 of 1: the result has rows of both versions. |

The runs on 202bcee compiled `AimedFaultTest` against that version's jars. Its reference answers come from the same cluster without faults, not from DuckDB.
