# A failure to map a file counted as an exhausted heap, or as a damaged file

**Found by.** Reading the code against `FileChannel.map`, which reports ENOMEM as an `IOException` caused by an `OutOfMemoryError`.

**Symptom.** By reading: tasks and jobs counted it towards their limit of heap errors, the loader advised more memory, and `FileCache` reported the replica as damaged.

**Fix.** `MappedFiles.mapRange` makes every mapping, and raises a retryable `RESOURCE_EXHAUSTED` that names `vm.max_map_count` and the address space. Converting it at
the source spares each of those four consumers a special case.

**Test.** `MappedFilesTest` exhausts the address space with a sparse file.
