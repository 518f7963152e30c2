# WRONG50: a stale or swapped file gave wrong rows

- **Found by:** an independent model-run test that overwrote one replica's files with those of another release or chunk.
- **Symptom:** Lookups in a table of over 32 columns returned another release's values, or no row, with status 200.
- **Cause:** A record of the row copy held its own checksum, outside the chain from the manifest through the page directory. Any intact record of the right length passed.
  Spill files, partial results and the writer's temporary file had the same kind of checksum.

| bytes | the checksum is now |
| --- | --- |
| a record of the row copy | masked by the row number and a digest of 64 records in the row index, which the directory's root covers (page directory 5) |
| a partial result | also in its index, for each extent; the index must have the file's name (index version 2) |
| a spill file | masked by a random identity and the frame's offset |
| a spilled array, a spilled row group | in memory, since those files are rewritten in place |
| a load's list of parent chunks | in memory; it had none |

- **Options for stored files:** A row copy of an earlier version cannot be verified without reading the whole file, and a later overwrite would go unnoticed. Comparing the ID with
  its page would miss stale values of the same object. So such files are read by their pages.
- **Tried:** A checksum for each record in the row index doubled that index, and a cold lookup read 17.8 kB where `WideLookupTest` allows 13. Digests add 1.6% to it.
- **Cost:** Lookups of many columns in releases that an earlier version loaded read one page for each column, until the release is loaded again.
  A partial result is checksummed once more on each write and read. Those that an earlier version wrote count as lost, so their units run again after a worker's upgrade.
- **A load's copy of oversized Parquet pages** had no checksum. `ChecksummedCopy` keeps one in memory for each 64 KiB, and a mismatch moves the unit to another worker
  (`LargeParquetPagesTest.detectsAChangedByteOfACopy`). The page that is being split has [its own entry](mapped-temporary-files-have-no-checksums.md).
- **Tests:** `ParquetRoundTripTest.detectsAnIntactRecordOfAnotherFileOrRow`, `ResidentPartialTest.detectsAnIntactFileOrIndexOfAnotherPartial`, two cases of `SpillFileTest`, and the wide table of `UpgradeTest`.
