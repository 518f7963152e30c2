# CRASH14: slow downloads exhausted a coordinator's direct memory

**Found by** the maintainers, while reproducing K17.

**How it showed.** Beside 250 downloads over a link of 100 Mbit/s, a coordinator of 8 GB reached its 7.2 GB of direct memory. All further downloads got 503, "no live worker has an intact replica".

**Cause.** Each reader kept five blocks open, whether or not it had the permits to buffer them, and gRPC's window for each stream grows to 8 MiB. A download reserved only 12 MiB.

**Fix.** A block is opened ahead only with permits from the sixteenth of the heap that all readers share. The same run then stayed below 0.5 GB, with the rate limit of K17 also in force.

**Cost.** Once the permits are taken, a reader waits for its holder to verify each block.

**Test.** `StoredRowReaderTest`.
