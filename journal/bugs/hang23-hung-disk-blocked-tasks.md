# HANG23: one hung disk of two blocked jobs, or the whole worker

- **Found by:** an independent model-run stress test.
- **Symptom:** Jobs never ended while the worker had other queries. If queries with files on the disk ended, the worker answered nothing and stayed registered.
- **Cause:** A task reported the node's progress, and nothing failed it when the disk was marked. The release of a lease deleted files on a carrier of virtual threads.
- **Fix:** On a worker with several disks, writes of partial results, spill files and replicas run on a second thread, which `HungDisks` abandons when the disk is marked. Scan threads and permits are then free.
  A read cannot be abandoned, since it would later fill a reused buffer, so `TaskExecutor` also fails all tasks at that moment. A task that runs a unit or seals a partial reports only its own progress.
  The RPC methods that access a disk run on platform threads.
- **Cost:** One thread hand-off for each write on a worker with several disks; its time was not measured. Tasks that did not use the hung disk move once too.
  A thread that is blocked in a read stays blocked, and the worker then counts as one with hung scans.
- **Tests:** `HungDisksTest`, `BlockedTaskTest`.

## A scan that is blocked on one file

- **Found by** reading the first fix. A debugger that suspends one scan thread reproduced it: the job never ended while other scans arrived.
- **Cause:** A task in a convoy always reported the node's progress, because it may wait for its turn for any length of time.
- **Fix:** `ScanStepMonitor` watches each step of a shared scan. While one has been silent for `disk.timeout`, every scan of the worker reports only its own progress, and its owner moves it after `query.progress_timeout`.
  Judging only the step's own tasks was rejected: the step also keeps a read slot, buffers and a thread, for which other scans wait.
  A task also reports only its own progress while it sizes its tables, prepares, joins a convoy or runs a lookup. A stopped task that has not finished after `disk.timeout` gives up its permits.
- **Cost:** A set entry and a scoped value for each step; not measured. While a thread stays blocked, a scan that waits for its turn for `query.progress_timeout` moves too. Only a restart frees that thread.
- **Tests:** `HungWorkerTest.movesABlockedScanWhileOtherScansOfItsWorkerProgress`, `BlockedTaskTest`. The release of the permits has none.

## Uploads on carriers

- **Cause:** Jetty's parser stored a multipart body on the request's virtual thread, and a chunked one on a carrier of lookups.
- **Fix:** `StoredParts` parses, reads and deletes the parts on platform threads, none of which waits for the client.
- **Cost:** One thread hand-off for each wait for the network; not measured.
- **Not covered:** A coordinator's other disk calls, such as the spills of its own stages, were not audited. With a hung disk it leaves the membership ([HANG10](hang10-hung-disks-of-coordinators.md)).
- **Test:** `UploadThreadTest`, from the JDK's events of file reads and writes.

## Threads that stay blocked

- **Found by** reading. A blocked lookup kept its slot, so a few dozen stopped all lookups of a worker. Every task that blocked on a replicated table left a thread, without a bound.
- **Fix:** A task that is still blocked `disk.timeout` after it was stopped gives up its slot. Until its thread returns, `BlockedTasks` refuses the tasks that read the same chunks or replicated tables, and their owners use other replicas.
  With 128 blocked lookups, or 128 other tasks, it refuses all of that class. A blocked thread keeps its reservations, so the pools bound its memory. The gauge `blocked_tasks` counts them.
- **Cost:** The refusal covers all chunks of a blocked lookup, since the hung one is unknown.
- **Test:** `BlockedTaskTest.servesHealthyChunksBesideABoundedNumberOfBlockedLookups`.

## One chunk takes all read slots

- **Found by** reading. The reads of one hung chunk could take all read slots and buffers of a disk, and a blocked open a scan thread, so that the worker scanned nothing else.
- **Fix:** `ScanSchedule` suspends a chunk read whose Open, Plan and Read steps have been blocked for `disk.timeout`. Its slots go to the others, `StepDispatcher` replaces its threads,
  and one segment may always be loaded beside its buffers. Until a step returns, further reads of that chunk fail at once, and their owners use other replicas.
- **Without another replica:** An independent model-run test paused a chunk's only file for 30 s, with timeouts of 8 s. Its jobs failed with an error that named the chunk, where 0.4.0 waited and completed them.
  With the defaults, by the code, that takes a pause of about 75 s. It is the promised outcome for a chunk without a reachable replica, so it stays.
- **With really hung files:** With 15 of a worker's chunk files on a paused FUSE mount for 40 s, no query failed. In one run the worker kept executing other chunks; in an earlier one it executed none, for an unknown reason.
- **Cost:** Nothing is replaced beyond 128 blocked steps, or once the blocked buffers exceed the read-ahead. A thread that blocks while it executes a slice is not replaced, since it holds that thread's states.
- **Tests:** `ScanScheduleTest.scansAHealthyChunkWhileTheReadsOfAnotherHang`, `StepDispatcherTest.replacesTheThreadsThatAreBlockedInHungFiles`. The refusal of the chunk has none.

## Cancelled lookups in the queue

- **Found by** reading. While all slots were blocked, a cancelled lookup stayed in the queue, with its plan, until a slot was free.
- **Fix:** A cancellation withdraws the ticket and ends the task.
- **Test:** `InteractiveSlotsTest.removesACancelledTaskFromTheQueueWhileAllSlotsAreBlocked`.

## Reads of a hung result file

- **Found by** reading the fix of [HANG31](hang31-hung-result-files.md). Each read that another node abandoned left a thread blocked on the holder, without a bound. So did verifications, and reads of partial results.
- **Fix:** `BlockedReads` applies the rule of `BlockedTasks` to files. While a read has made no progress for `disk.timeout`, further reads of its file fail at once with UNAVAILABLE, and mark no damage.
  With 128 such files, all reads fail. A read no longer counts once a disk is marked as hung, since its file may have been copied to another disk.
  With named pipes in place of both replicas of a result, the holders kept 4 and 8 blocked threads through 16 further downloads, which got 503 in 0.1 s. Another result was served throughout.
- **Cost:** A set entry for each block; not measured. The reads that arrive within the first `disk.timeout` still block. A download whose replicas all hang fails at once, where it waited 30 s for each.
- **Tests:** `FileServiceTest`, `BlockedReadsTest`, `PartialDirectoriesTest.refusesFurtherReadsOfAHungPartial`.

## A warning for each refused task

- **Found by** reading. Each task that `BlockedTasks` refused logged a warning, at the rate of lookups.
- **Fix:** The worker logs one when the count of blocked tasks grows. It has no test.
