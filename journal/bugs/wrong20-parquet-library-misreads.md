# WRONG20 and INPUT14: the Parquet library returned wrong values

**Found by** an independent model-run test that fuzzed the readers with several writers (the first two rows), and by reading Hardwood's log since 1.0.1 (the third).

| symptom | cause in Hardwood 1.0.1 |
| --- | --- |
| WRONG20: a categorical of 32,767 or more values from fastparquet loaded as its first value in every row. | The mask for dictionary indexes of 32 bits is `(1 << 32) - 1`, which is 0. |
| INPUT14: 7% of parquet-java's small LZ4 files were refused. The new test also got wrong values without an error. | A page is first tried as a raw block, which some frames pass for. A block that has not shrunk is taken for uncompressed, and a frame of several blocks is refused. |
| A repeated group without a LIST annotation lost values around an empty list. | Its definition level is one too high. |

**Fix.** `HardwoodPatches` corrects the three classes as they are loaded, with the JDK's class-file API; `Lz4Pages` decodes LZ4. That covers every writer, codec and page version, in loads and uploads.
Version 1.1.0 was no alternative: it has the LZ4 faults too, and lacks the two limits on read-ahead and the mutable metadata on which the bounded memory of loads depends.

**Cost.** The patches depend on the library's version; its upgrade must remove them.

**Other corrections in that log.**

| correction | effect here |
| --- | --- |
| A read that starts inside a group of eight packed values; filters; page indexes; row readers | None: each page is decoded in one call, and the others are not used. |
| Delta, byte-stream-split and other bit widths | The masks of the hybrid and delta decoders were read, and are right up to 31 and 64 bits. |
| A page that declares more values than it holds returns an earlier page's | Only a damaged file without page checksums. Not corrected. |
| Levels in the deprecated encoding BIT_PACKED | Only files of writers before format 2.0, which [are refused](parquet-bit-packed-levels.md). |
| A lost wake-up of a virtual thread on JDK 25.0.0 to 25.0.2 (JDK-8369227) | A read can hang there. JDK 25.0.3 has the correction. |

**Test.** `HardwoodPatchesTest`.
