# LOSS14: damage that reads found in a large table was not repaired

- **Found by.** An independent model-run test of the metadata and job stores.
- **Symptom.** After 73 queries, every file of a personal table still had one intact replica of three.
- **Cause.** Workers read large tables, and only coordinators listened for damage.
- **Fix.** `DamageForwarder` passes the name of the file to a coordinator, which repairs it at once.
- **Cost.** One new RPC, at most once in 5 s for each file and worker.
- **Test.** `ReplicaSafetyTest.repairsDamageThatWorkersFindInLargeTable`.
