# WRONG1: a takeover duplicated the pairs of a positional match

**Found by** independent model-run tests of takeovers and of geometry.

**How it showed.** After `kill -9` of its coordinator, a match of a large personal table or an external catalog with the release completed with
964,298 pairs instead of 963,831. The extra pairs were near chunk borders.

**Cause.** A routed row has a copy for each of its chunks, and a task drops a copy if a lower chunk of that row is among its own.
A worker that adopts part of a request runs the rest with fewer chunks. It still read the copies for all chunks of the request, but compared them with
the reduced set, so a row that was routed to an adopted chunk and to a higher, new one entered the join twice.

**Fix.** `PartialFetcher.openRoutedInput` derives both the copies that it reads and the copies that it drops from the task's chunks. No other input
depends on the request's chunks: partitioned inputs and stored rows are read by unit. There is no cost.

**Tests.** `RoutedTakeoverTest` kills a coordinator and a worker during such a match; without the fix it counted 163,156 pairs instead of 162,220.
`RoutedInputTest` reads rows with every combination of four chunks for every subset of them.
