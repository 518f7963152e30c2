# Damage to a load's mapped temporary files was published

- **Found by:** a review of the loader, and then runs that changed one bit of a worker's temporary file during a load.
- **Symptom:** With a bit of a large Parquet page's file changed, the load succeeded and `SUM` of that column was wrong. With a bit of the parents' ID table changed, the load failed on its row count and did not retry.
- **Cause:** These files were read through mappings, without a checksum or with one that was verified before their use.

| temporary file | fix |
| --- | --- |
| `SpillableArray`: a chunk's parent IDs, positions and child offsets, and a file's page metadata | `SpillSegment` accesses the mapping only through a cache of 64 blocks of 1 KiB. Each block's CRC-32C stays in the heap, and is verified on each read. |
| the parent chunks of a unit's child rows | They are a `SpillableArray`. |
| the Parquet page that is being split | The copy of the input is verified after its use. The codec writes into the mapping, so the page is decompressed again after its use, and the checksums are compared. |
| the downloads and edge files of a HATS export, which had only page checksums | A download is verified again after its use, and all files of a chunk after the margins are written. |

A mismatch is `CORRUPT_DATA`, so a load repeats the unit, and a repeated export writes the chunk again. Shuffle files, sort runs, spilled row groups and copies of column chunks already verified each read.

- **Cost:** 0.4% of a spilled array's size in the heap, and a copy and a checksum of 1 KiB for each random access. Large pages are decompressed twice. A HATS export reads its files once more.
- **Limit:** The page and the export's files are verified after their use, so a wrong read that the next read does not repeat is undetected, except by the export's page checksums.
- **Tests:** `SpillableArrayTest`, `MappedPagesTest.detectsAChangedByteOfTheTemporaryFile`, `HatsExportTest.detectsAFileThatChangedAfterItsChunkWasFinished`.
