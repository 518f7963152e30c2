# LOSS27: the return of a hung disk could hide or delete a worker's replica

**Found by** a model's reading of the fix of HANG12; the tests reproduce both.

| symptom | cause | fix |
| --- | --- | --- |
| A file was replaced while its disk hung or was absent. After the disk's return the worker read only the old, damaged copy, and had to fetch the file again. | The first disk that has a name was used. | If that copy has the wrong size or checksum, the copies on the other disks are checked, and one that matches is read from then on. |
| Two simultaneous writes of one name both succeeded, and the file was gone. | Each deletes the other disks' copies. Their lock changes when a disk hangs or returns. | Only one write of a name at a time may delete copies, and it keeps that of a write that has overtaken it. |

**Cost.** One more `stat` on each disk for a missing file. The outdated copy takes space until the file is replaced or deleted.

**Tests.** `ReturnedDiskTest`.
