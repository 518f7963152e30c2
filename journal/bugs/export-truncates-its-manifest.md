# A full disk left a Parquet export with a truncated manifest

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `release.yaml`, which marks a complete export, had 8 of 140 kB, and the repeated command was refused.
- **Cause:** The manifest was written in place.
- **Fix:** It is written under a hidden name, which a repeated command accepts, synced and renamed.
- **Tests:** `ReleaseCommandTest` resumes an export with such a file.
