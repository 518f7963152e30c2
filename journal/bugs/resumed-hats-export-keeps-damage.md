# A resumed HATS export kept a damaged file

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After an export was killed and one of its finished files was damaged, the repeated command succeeded. The export did not load, and the release had been dropped.
- **Cause:** A download that existed was not verified, nor were the files of a finished chunk, nor any file once the tables had begun to move into place.
- **Fix:** An existing download must have its checksum. A finished chunk's record has a checksum of its result and files. Otherwise both are made again. An interrupted move is undone first, so there is only one way to resume.
- **Cost:** Each partition is read once more, normally from the page cache.
- **Tests:** `HatsExportTest.hidesAFailedExportAndResumesIt`.
