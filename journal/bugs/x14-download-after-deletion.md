# X14: a download could begin up to 2 s after its job was deleted

**Found by** a model-run reading of the documented exceptions.

**Cause.** To save a quorum write, a download used the coordinator's own copy of a COMPLETED job's record, which may lack a deletion through another coordinator.

**Fix.** A download reads the record as a report of the phase does.

**Cost.** One quorum write before each download or range request, shared between concurrent requests.

**Test.** `AsyncQueryTest.refusesTheResultOfAJobThatAnotherCoordinatorDeleted`.
