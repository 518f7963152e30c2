# Serving results over HTTP

One coordinator must answer thousands of one-row lookups a second while it streams extractions of gigabytes, and no client
may mistake a broken transfer for a whole result.

All figures are from a shared 32-core machine, with the load average given. "Fake backend" means the real HTTP server over
a result in memory: 45 columns, 10% random NULLs, one row or 2 million rows.

## Server

Jetty's core API, with a virtual thread for each request and a router of our own. Javalin ends a failed stream as a clean
200. Helidon would have worked and was not measured; Jetty had multipart parsing, byte ranges and access to the socket,
which detecting a disconnected client needs.

A one-row result costs 69-74 us of server CPU in CSV and 79-83 us in VOTable, query log and metrics included (fake backend,
wrk with 32 connections, load 12, 115,000 to 146,000 requests a second). That is below the cost of planning the query, so it
was not tuned further.

HTTP/1.1 gives no notice of a closed connection while a handler runs. One thread polls the sockets of waiting queries every
250 ms, so a lookup pays for two hash set operations and no system call.

## Where large results are encoded

Virtual threads are not time-sliced. With two carrier threads, four CSV downloads and two lookup connections (fake backend,
load 50-60, three alternating runs of 4 s):

| encoding runs on | lookups a second | p99 |
| --- | --- | --- |
| virtual threads | 0, 0, 0 | none completed |
| a bounded pool of platform threads | 7,283, 10,213, 11,369 | 5.0, 11.9, 2.7 ms |

The fake source never blocks, so this is the worst case for virtual threads. Results of up to 16,384 values stay on the
request's thread and leave in one write. A pool thread never waits for the client, so a stalled download holds only memory.

## Encoders

STIL writes through a boxed row at a time; its known speed, a million rows of four columns in 0.5 s, is below the goal of
150 MB/s. The encoders here transpose 256 rows at a time, column by column, and STIL reads their output in the tests.

| format | MB/s to one curl (fake backend, load 12) |
| --- | --- |
| FITS | 1,017-1,066 |
| VOTable BINARY2 | 654-704 |
| Parquet | 452-484, then 504-607 (below) |
| VOTable TABLEDATA | 230-257 |
| CSV | 126-134 |

The last two are bound by formatting shortest decimals on one thread.

Parquet, one change at a time:

| change | result |
| --- | --- |
| Write on a separate thread, so that a row group's write overlaps the next one's encoding | 452-484 to 504-607 MB/s (fake backend, load 12). Kept. |
| Encode a row group's columns as four fork-join tasks | On a cluster (636 MB, load 34), 227-286 to 251-379 MB/s. |
| Read a whole row group ahead | 231-375 MB/s serial and 280-367 with the four tasks. The gain of the tasks vanished, so they were removed: the guess that the encoder alone was the limit was wrong. |
| Row groups of 4 MiB instead of 16 MiB, growing with the result to 32 MiB | 379-422 MB/s once warm (load 52), not measured alternately. Kept for its memory: a download holds several row groups. |

On that cluster VOTable ran at 440-620 MB/s (load 46). Parquet did not reach 500 MB/s there. The likely limit is the single
stream from the worker, whose 256 KiB blocks each cross several threads; it has not been measured on an idle machine.

A later run (650 MB, load 79, three downloads of 2.0 to 2.7 s) read the coordinator's scheduler statistics. The encoder used
0.80-0.85 s of CPU, which bounds a download at about 780 MB/s, and waited 0.56-0.87 s for a core. The reading and writing
threads together used 0.82-0.92 s and waited 1.2-1.7 s. So waiting for a core cost as much as the work, and nothing was changed.

## Stalled downloads

100 clients that requested a 160 MB Parquet result and never read it ran a coordinator with a 1 GB heap out of memory, and a
small query timed out. Large downloads now reserve their buffers from a quarter of the heap and otherwise queue; in the same
test the small query took 0.24 s. A queue alone would let stalled clients block everyone until the idle timeout, so while
it is not empty, a write that blocks for 15 s ends its download. Behind 10 stalled clients a download finished in 9 s.
Uploads have the same kind of budget. They reserve three times their size, and decode again under the full limit if that is too little.

## Truncation

A failure after the first byte writes the VOTable error marker and aborts the connection. That is detectable only with
chunked framing or a length. Jetty frames the response to `Connection: close`, which Python's urllib sends, by closing the
socket, so chunking is requested explicitly (the test fails without that line). HTTP/1.0, which some proxies use, has no chunks: those
clients get a counting pass first and then a Content-Length.

## Resuming

Storing each result in its requested format would double the disk use and fix the format at submission. Encoders are
deterministic instead, so a range is served by encoding again and skipping: resuming a 636 MB Parquet file from its middle
took 2.3 s and gave the same checksum. The cost is that random access is slow. [large-results.md](large-results.md) replaces this design.

## Parallel encoding, and the limit in the client

`SELECT * FROM object` (10.1 million rows, 1.6 GB of Parquet) ran at 340 to 400 MB/s from request to last byte on an idle
32-core machine, against a goal of 500. Local figures below are from the shared machine at load averages of 20 to 80, where
wall times vary twofold, so most decisions rest on processor profiles.

| change | evidence | result |
| --- | --- | --- |
| Encode segments (row groups, or 512 KiB of rows) on up to ten threads, and append them in order | One thread bounded Parquet at about 780 MB/s and CSV at 130 MB/s. | CSV 300 MB/s at load 50, and 600 MB/s with the changes below. Parquet gained nothing measurable by itself: the reader was the next limit. |
| Write a partial's file from all scan threads at their own offsets | Guess: the writer's lock serialized the scan. | **Worse.** 72% of the scan threads' samples were in `pwrite`, presumably spinning on the inode lock. Not committed. |
| One thread writes the file while the others keep buffering | The profile above. | Scan thread samples fell from 4,321 to 882. |
| Decode frames through one buffer | Allocating each frame's body was 22% of the reading thread. | Its samples fell from 785 to 477, together with the next row. |
| Open three parts ahead | A holder checksums a whole part before its first byte. | Not measured alone. |
| Let gRPC queue 1.5 MiB for a bulk stream instead of 32 KiB | The sender and the transport thread took turns. | No change was visible at load 52 (3.7 to 4.2 s against 4.0 to 4.7 s). Kept, since their times otherwise add. |
| Gather a row group one column at a time, and reuse the most recently freed encoder | For a 44 MB result, ten sets of buffers made garbage collection 20% of the coordinator's samples. | Not measured alone. |

On the idle machine, a build with all but the last of these changes, and with faster scans, gave 567 to 598 MB/s for a synchronous query, 486 MB/s for a job (1.2 s
until the headers and 2.1 s for the download), and 745 MB/s of VOTable. A job cannot do much better there: its result is synced
before it completes, and that disk writes 400 to 650 MB/s.

**A fault of the first version.** A cleared string builder keeps a small dictionary, so a row group's bytes could depend on
what its encoder had done before, and so on how much memory the download had. A resumed download could then have differed. It
was found by reading the builder; string columns now get a new one, and a test compares a reused encoder with a new one.

**The client.** All the server's profiles were flat, and our own client was still slow. The same stored 520 MB result, at load 42:

| client | MB/s | processor seconds for each GB |
| --- | --- | --- |
| the JDK's `HttpClient` | 153-234 | 3.5-5.4 |
| the same, with callbacks on its selector thread | 267-371 | 2.9-3.8 |
| the same, with 256 KiB buffers | 336-432 | 1.5-2.2 |
| both | 655-765 | 1.8-2.1 |
| the JDK's blocking `HttpURLConnection` | 811-950 | 0.3-0.5 |

The buffer size is a property of the whole JVM, and `HttpURLConnection` keeps five connections and can repeat a POST. `TapClient`
now uses the blocking Apache HttpClient, which Calcite had already brought into the distribution. At 4,000 lookups a second the
benchmark's process used 35 to 36 s of processor time instead of 67 to 72 s, in two alternating runs. One earlier run of the new
client, against a cold coordinator at load 84, reached the benchmark's limit of 10,000 pending queries; the old client's next
run had a median of 1.2 s. This changes the measuring tool as well as the command line, so part of any gain in the benchmark
since then belongs to the client and not to the server.

With this client the idle machine gave 536 to 625 MB/s synchronously and 458 to 493 MB/s for a job. The download itself runs at about
760 MB/s. The busiest single thread in the local profiles is the worker's transport thread, at about 1 s for each GB, so the next step
would be to read several parts over several connections.

Not built: sending a synchronous result while its scan runs. A failure could then only break the connection, and could not
name the unreachable chunks.
