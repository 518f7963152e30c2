# K16: health succeeded although a replica was missing or damaged

- **Found by.** The project's own records.
- **Symptom.** With a file of a job of 600 files deleted from a running worker, `cluster health` succeeded and nothing restored the file. No
  command could find a flipped bit in a result or personal table.
- **Cause.** Health checked only a sample of jobs, which omitted those above 500 files. `release verify` covers only releases.
- **Fix.** When the coordinators report no problem, the command checks the size of every replica of every job (`JobReplicaAudit`), reports
  damage for repair, and asks for the reports again. `--checksums` reads every byte of all releases and jobs.
- **Physical limit.** A change of bytes that keeps the size is invisible until they are read, and can happen right after any read. Reading 10 TB
  on each worker at 200 MB/s takes 14 hours, so the default does not. It then loses a file with a domain only if all replicas in the other
  domains have such damage: two at once with three domains, and one with two. A drain is not exposed, since each of its copies is checksummed.
- **Cost.** A successful call reads every job record, and makes one request for each replica.
- **Test.** `ReplicaSafetyTest.healthFindsMissingFileOfJobWithManyFiles` and `healthWithChecksumsFindsDamageThatNothingHasRead`.
