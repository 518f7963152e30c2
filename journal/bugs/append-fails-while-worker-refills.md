# An append failed while one worker lacked files of the base

**Found by** a model-run fault test: three workers with three replicas, one restarted with an empty disk and `repair.bytes_per_second=40k`, and then an append.
It failed after 25 s with `file ...: missing`. With all of one worker's files truncated it failed too, and with all overwritten it took 30 s instead of 4 s.
Random faults on small data had missed this, because an unthrottled worker refills before it registers.

**Cause.** Any failed unit ended the attempt, and the next attempt gave the same worker units again. Each attempt had only a few files repaired, and ten without progress fail a load.
A real disk refills for hours. Loads of value-added tables read their parent through the same dispatcher.

**Fix.** A unit that fails with CORRUPT_DATA is queued for its replicas on which it has not failed, within the attempt. The worker still reports the file for repair.
Assigning units by the workers' reports of verified replicas was not built, since those do not show undetected damage.

**Limit.** A unit runs on one worker. If each of its replicas lacks another of its files, the attempt fails as before.

**Tests.** `DerivedReleaseTest.appendsWithoutARetryWhileOneWorkerLacksTheFilesOfTheBase`, `UnitQueuesTest`.
