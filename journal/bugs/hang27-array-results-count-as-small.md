# HANG27: a large result of arrays counted as small

- **Found by:** an independent model-run test of slow downloads of light curves.
- **Symptom:** A result of 46 MB ignored `download_bytes_per_second`, and its slow readers kept another user's small result waiting.
- **Cause:** A result's class depended on its rows times its columns, and an array is one value.
- **Fix:** A result also has its size in bytes. Above 16 MiB it is paced and takes the memory of downloads. Above 256 KiB a synchronous one leaves the carriers of lookups. The file's bytes do not depend on that size.
- **Not covered:** A value that a join repeats counts once in the stored size.
- **Tests:** `EncodingPlanTest.treatsFewLongValuesAsADownload`.
