# Four cases of damage that stayed unnoticed or unrepaired

Models found them by reading. In each, a replica counted as verified, or stayed unrepaired, for longer than it should.

| symptom | cause | fix | cost | test |
| --- | --- | --- | --- | --- |
| With a language other than English, a full disk counted as read-only, and a failed device as readable. | Java gives only the C library's text for ENOSPC and EIO, which follows the locale. | `SystemError` also compares with the text of `strerror`. | None. | `LocalizedErrorTest` |
| A replica that failed a peer's read with EIO still counted. | The peer reported only wrong checksums and missing files. | The source makes the file suspect, whoever reads it. | One checksum after a transient error. | `DamageDetectionTest` |
| After a restart, a damaged file on a formerly read-only or full disk counted again. | The marker could not be written. | `UnmarkedDamage` stores such names in the metadata. | One commit for each file. Beyond 2,000 files on one worker, or without a quorum, the scrub must find them again. | `DamageDetectionTest` |
| The extra copy of an append's file was not repaired while the assigned worker was read-only or full. | Only an absent worker counted as lacking the file. | The repair asks the assigned workers, as the deletion of a surplus replica does. | One request every 2 s for each surplus replica with a lost file. | `SharedFileTest.repairsTheCopyOfAnAppendedFileForAWorkerThatCannotStoreIt` |
