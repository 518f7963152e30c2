# The documented exceptions on jobs and replicas

A model compared each with the code and the docs. An exception is a bug if it allows a wrong result, a loss or a leak under the default settings
and the assumptions of docs/guarantees.md. The runs used three workers as processes.

| ID | exception | verdict | reason or run |
| --- | --- | --- | --- |
| X8 | A synchronous result is not replicated. | Deliberate | Run: with a worker killed during the download, the client got a broken connection, not a short result. Nothing had been acknowledged. |
| X9 | A result may complete in two domains, and none in one of several. The workers of a host are one domain. | Physical limit | Run in k10-k11-k15-k19-limits-of-availability.md. By reading: replicas on one host do not survive it, and health shows such a release as under-replicated. |
| X12 | Health checks only sizes; the scrub is slow. | Partly a bug, fixed | It did not check the sizes of all jobs' files, and nothing could checksum results. The rest is a physical limit: k16-health-misses-unread-files.md. |
| X13 | A new coordinator repairs no job that it has not read. | Physical limit | By reading: it must read a record first, and sweeps do not pause meanwhile. Health and drain fail until it has read all (LOSS1). |
| X14 | A download could begin after its job's deletion. | A bug, fixed earlier | x14-download-after-deletion.md. Run: 0 of 20 downloads after a deletion through the other coordinator. |
| X19 | A release must be loaded again if all disks of a chunk are lost. | Physical limit | Outside the assumptions. Run with one replica and an emptied disk: queries name the chunks, health fails, and a new release answers. |
| X20 | The error for an unreachable chunk comes after a grace period. | Deliberate | It lets a worker restart. Run: 503 with the chunks after 15 s. |
| X21 | Lost intermediate output runs again. | Deliberate | It costs time, not rows. `SimulationTest` checks the ledgers after every event, and `AimedFaultTest` the answers after a worker's loss. |
| X35 | A coordinator's full disk failed queries on personal tables. | A bug, fixed earlier | The run in k7-full-coordinator-disk-fails-queries.md; not repeated. |
| X40 | Few quotas by default; job quotas are approximate, and omit uploads. | Partly a bug, fixed | Uploads could take the space that every job needs: uploads-fill-disk-reserve.md. By reading, the rest only bounds resources; a full disk refuses work and loses none. For the metadata store's heap see CRASH10. |
| X41 | The query log can drop lines, and the running list can omit a job. | Deliberate | By reading: neither is acknowledged to a client. Dropped lines are counted, and the job's record keeps its outcome. |
