# FAIL47: the command gave up at one broken connection

**Found by** an independent model-run test of the clients, with a proxy that spoils one response.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| One broken poll or 502 ended the wait for a job or load, and a statement whose body was cut was not repeated. | Only the sending of a POST was repeated. | Polls, reads of the release API, and a result with its body are repeated. Rows that have reached a pipe or terminal cannot be withdrawn, so that case still fails. | `ClientCommandTest.repeatsAStatementWhoseBodyIsTruncatedWithTheSameKey`, `repeatsEachRequestForAJobsResult`, `doesNotRepeatAQueryWhoseRowsWereWrittenDirectly` |
| Release commands failed on a cluster of another version. | Replies with unknown fields were refused, and requests named unset fields. | Replies are read leniently, and unset fields are omitted. `--keep` names the cause if a cluster reports no lineage. | `ignoresUnknownFieldsOfAReply`, `omitsUnsetFieldsOfARequest` |
| The parts of a statement with `MAXREC=0` could not be fetched. | The list divided the job's row count, not the result's. | It uses the result's. | `TapClientsTest.listsThePartsOfAStatementWithMaxrecZero` |
| A response that ended within its headers was not repeated, and could give a truncated job ID (found by a test of this fix). | The HTTP library accepts such headers. | An HTTP/1.1 response that does not say how its body ends counts as lost. | `TruncatedHeaderTest` |

**Cost.** A synchronous query whose transfer always breaks now runs four times before the command fails. The released commands cannot change: they must be upgraded with the cluster.
