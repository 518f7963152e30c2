# CRASH21: Parquet decoder threads kept their buffers

- **Found by:** an independent model-run test of uploads.
- **Symptom:** A few uploads of 75 kB ended a coordinator of 1 GB with 24 cores. Loads used the same threads.
- **Cause:** Hardwood's decompressors and index decoder keep thread-local buffers of the largest page's size, and there is a permanent thread for each core.
- **Fix:** `HardwoodPatches` routes those assignments through `DecoderBuffers`, which keeps a heap buffer only up to 1/64 of the heap for each core, and any buffer only up to 2 MB.
- **Cost:** A larger page allocates its buffers anew. The effect on load speed was not measured.
- **Tests:** `DecoderBuffersTest`.
