# A client on a slow link was disconnected as stalled

**Found by** an independent model-run test of the clients.

**How it showed.** Over a steady link of 4 Mbit/s, `job result --output-directory` completed none of eight parts.

**Cause.** While downloads waited for memory, the write of a whole row group had to end within 15 s, whatever its progress.

**Fix.** A client is stalled only if one write of at most 512 KiB blocks for that long.

**Cost.** A stalled client is found after 15 to 30 s, and a connection of 35 kB/s keeps its memory.

**Test.** `DownloadPacerTest.countsOnlyABlockedWriteAsAStallWithoutALimit`.
