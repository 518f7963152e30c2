# WRONG47: a reload after an upgrade kept the misread rows

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The command printed "Staged" and "Published", and read no file.
- **Cause:** A complete release with the request's fingerprint counted as a repeated command, whichever version had loaded it and whatever its base had become.
- **Fix:** The catalog records `ReleaseCatalog.LOADER_VERSION`. A repetition fails if that is outdated or the base was loaded again, and names the remedy. Otherwise the command says that the release is unchanged.
- **Cost:** A script that repeats the load of a release from before the upgrade now fails; it should run `release publish`.
- **Tests:** `DerivedLoadTest.refusesToRepeatALoadThatWouldGiveOtherRows`.
