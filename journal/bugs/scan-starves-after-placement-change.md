# Scans starved after a placement change

**Symptom.** After a worker was killed under load, a few scans took 58 to 94 s where the others took 12.

**Cause.** A convoy reads the chunk that serves the most weight. A chunk that only the scans from before the change need on this worker never does,
until aging has multiplied their weight, at about fifty times their duration alone.

**Fix.** A request counts the complete chunk reads of its convoy that it did not need. Beyond a quarter of a pass, the oldest such request chooses every second
chunk. That read does not move the convoy's position, so the other scans keep their order.

| simulated worker: one scan of 150 chunks beside 40 that repeatedly read 100 of them in 8 s | before | after |
| --- | --- | --- |
| cached | 39.0 s | 8.5 s |
| from the disk | 111.5 s, when the others had stopped | 18.0 s |

The four days of `SurveyDaySimulation` went from 37,020, 38,235, 11,091 and 13,200 scans per hour to 37,020, 38,073, 11,105 and 13,383.
The symptom was reproduced in the simulation only.

**Test.** `ScanScheduleTest.readsTheChunksThatOnlyScansFromBeforeAPlacementChangeNeed`.
