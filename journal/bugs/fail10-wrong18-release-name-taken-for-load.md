# FAIL10 and WRONG18: a release name was taken for the identity of a load

- **Found by.** Independent model-run tests of the operator's tools, and a reading of the code.
- **Symptom.** A suspended `release generate --publish` whose load had been dropped published the next load of that name. Releases
  `DR1` and `dr1` could both exist, and answered for each other. By the code, a failing load could drop, or delete the units of, a
  newer load of its name.
- **Cause.** Each step looked the release up by its name.
- **Fix.** The command repeats its request before it publishes, which fails if the name has other inputs. A failing load drops
  only its own directory, and only while that is LOADING. Workers alone delete a load's units. A name that differs from an
  existing one only in case is refused.
- **Cost.** `--publish` lists the input files once more. Existing releases whose names differ only in case stay.
- **Test.** `ReleaseCommandTest.doesNotPublishAnotherLoadOfTheSameName`, `ReplicaRepairTest.abortsOnlyTheLoadThatReservedTheName`
  and `refusesNameThatDiffersOnlyInCase`.
