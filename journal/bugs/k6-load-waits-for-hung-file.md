# K6: a load waited for ever for one hung file

- **Found by.** The project's own records, by reading.
- **Symptom.** The disk's watchdog passed, because its own file responded, and a load's units have no deadline.
- **Cause.** Nothing observed the calls of the units themselves.
- **Fix.** `LoadCalls` tracks the opens, reads, writes and syncs of loads. A worker reports a file of its own on which one has
  lasted five times `disk.timeout`. The load continues without that worker, which still serves queries, and health names the file.
  `UnitWatchdog` covers input files, renames, directory operations and mapped pages: a unit's thread that is runnable and uses no processor
  time for as long is in the kernel. The worker then fails its calls of that release, so the next attempt runs without it, or stops with the cause.
  On the coordinator, `InputWatchdog` reads the manifest and lists the files in a pool of their own, and fails the load once that has used no processor
  time for as long. A hung access keeps its threads until the mount responds.
- **Cost.** A map insertion for each call of a load; one new field in two messages. A worker all of whose load threads hang refuses loads until they return or it restarts.
- **Tests.** `HungWorkerTest.loadsWithoutAWorkerOnWhichOneFileHangs` and `loadsWithoutAWorkerOnWhichAUnitHangs` suspend the thread. `UnitWatchdogTest` hangs it in the kernel, on a named pipe.
  So do `HungCoordinatorFileTest.endsALoadWhoseManifestHangsOnTheCoordinator` and `InputWatchdogTest`.
