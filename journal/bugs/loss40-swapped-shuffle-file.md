# LOSS40: a load published the rows of a swapped shuffle file

- **Found by:** an independent model-run test that replaced one unit's temporary file with another's during a load.
- **Symptom:** The release had 800,000 rows twice and lacked as many, and `release verify` succeeded.
- **Cause:** That of [WRONG50](wrong50-checksums-do-not-identify-bytes.md). The unit's fingerprint was only in the file's name.
- **Fix:** Each entry's checksum covers the fingerprint, or a random identity in a spill file (format 3). A foreign file is deleted like a damaged one, and its unit runs again.
- **Cost:** An unfinished load of an earlier version repeats its units.
- **Tests:** `UnitStoreTest`.
