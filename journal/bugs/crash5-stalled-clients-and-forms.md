# CRASH5: stalled clients of small results exhausted a coordinator, and forms were unbounded

**Found by** an independent model-run test of overload; the forms by reading the code for the same mistake.

**How it showed.** 40 clients that did not read a result of 480,000 values exhausted the heap of a 1 GB coordinator.

**Cause.** A result of up to 524,288 values reserved nothing, and one of up to 65,536 values was encoded whole, however long its strings were.
Any number of 16 MiB forms, and of multipart bodies with 256 parts of 256 KiB, could be in memory.

**Fix.** These results reserve from a budget of their own, so they still do not queue behind downloads, and a stalled one is disconnected when another waits.
A result with few but long values is streamed in segments. Parameters reserve from an eighth of the heap while they are read; for a chunked form,
after its first 85 KiB. A large multipart body keeps only parts of up to 16 KiB in memory. Only 256 KiB, as much as a request's headers, needs no reservation.

The first version of this fix reserved 48 bytes for each value of a small result in a queue of 16 MiB. An independent model-run test showed that six stalled clients then delayed
a lookup of 150 IDs by 14 s. Such a result is now encoded first and reserves its real size, from 64 MiB on a 1 GB node. One above 256 KiB still waits once stalled clients hold all of that.
Forms at first kept their reservation until the request ended, so 50 slow scans blocked every long submission. They now release it after parsing; the parsed text of a running request is not counted here.

**Cost.** On a 1 GB node, one user transfers five results above 65,536 values at once. A result with few, long values is read twice. In Parquet it now has several
row groups above 3 MiB, so Parquet files of up to 65,536 values have a new ETag.

80 simultaneous forms of 16 MB took 28 s instead of 9 s on a shared machine, and delayed lookups by at most 2.0 s instead of 8.6 s.

**Test.** `RequestMemoryTest`, `ResultStreamerTest`.
