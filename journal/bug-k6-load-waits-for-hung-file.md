# K6: a load waited for ever for one hung file

- **Found by.** The project's own records, by reading.
- **Symptom.** The disk's watchdog passed, because its own file responded, and a load's units have no deadline.
- **Cause.** Nothing observed the calls of the units themselves.
- **Fix.** `LoadCalls` tracks the opens, reads, writes and syncs of loads. A worker reports a file of its own on which one has
  lasted five times `disk.timeout`. The load continues without that worker, which still serves queries, and health names the file.
  Hangs in a rename, a directory operation, a mapped page or a write-back on a contended disk are not noticed, and a load still
  waits for a hung input file.
- **Cost.** A map insertion for each call of a load; one new field in two messages.
- **Test.** `HungWorkerTest.loadsWithoutAWorkerOnWhichOneFileHangs`, which suspends the thread; no test hangs a real device.
