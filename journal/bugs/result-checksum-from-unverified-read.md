# A result's checksum came from a read that nothing verified

- **Found by:** a model's reading of the code. It was not shown on a real disk.
- **Symptom:** A wrong read could have given a result file the checksum of damaged bytes, which its replicas would then pass.
- **Cause:** `ChunkService.persistPartial` verified the frames in one read, and computed the checksum in another.
- **Fix:** The read that verifies the frames must also reproduce the checksum.
- **Cost:** The two reads no longer overlap.
- **Tests:** `RowGroupBufferTest`.
