# Input from an object store

## Problem
A load needed the same paths on every worker, while data facilities keep catalogs in S3-compatible stores. The load also reads its input in three passes
(inspection, keys, rows), on different workers, and the readers open a file many times to detect its format.

## An object is a `Path`
| option | why not |
| --- | --- |
| An interface for input files, with two implementations | Patterns, HATS catalogs, `_metadata` and CDS ReadMe files use `Files` in about 30 places, and each later use would have to remember it. |
| The SDK's NIO provider | Not tried. It is built on the asynchronous client with a native library. |
| **A read-only provider of about 400 lines in `cluster/s3`** | Its file names and relative paths belong to the default file system, which bends the contract of `Path`, but lets globs work unchanged. |

- A pattern makes one flat listing, whose paths carry it. Checks for sibling files, and the sizes and ETags of all objects, then need no request.
- An outage is a `SkyshardException`, because `Files.exists` would report an `IOException` as a missing `_metadata`, and skip its check.
- A version is the size and ETag. Listings give times in milliseconds and headers in seconds, so times are not used. Every GET has `If-Match`, and the coordinator checks each object again before staging.
- The SDK's defaults contact other hosts: the credentials chain and `AWS_DEFAULTS_MODE=auto` ask the instance metadata service, and the HTTP client follows proxy variables. `S3Clients` replaces each.
  With the libraries' log level at debug, requests' headers would be logged, so those loggers stay at info.
- The HTTP client is Apache 5, which the project already had. Netty's is excluded. The client is created at the first request, so an idle node has none.

## Each byte once
| option | downloads of a text file |
| --- | --- |
| No cache | 3, and one request for each 500 kB and for each detection of the format |
| A cache on each worker, with affinity of units | 2: one worker inspects a large file, and all read its splits |
| **One cache across the workers, by rendezvous hashing of 4 MiB blocks** | 1; `S3LoadTest` requires under 1.1 for CSV, FITS and Parquet |

The cache holds no state that a load needs: after any failure of a peer or a file, the reader asks the store. Pages have checksums. It takes a quarter of the
space that would be free without it, recomputed every 2 s, so it shrinks to nothing as a disk fills.

A wrong guess: the first version cached only on workers that had opened a phase of the load. Inspection of one file has one unit, so the other owners
cached nothing, and a CSV file was downloaded 2.07 times. A read now activates the cache.

## Speed
Two workers, the coordinator and SeaweedFS shared four cores of a busy machine. Loads from the page cache and from the store alternated, three of each after a warm-up,
with new keys each time.

| input | local | S3 | the store's processor time |
| --- | --- | --- | --- |
| 4 Parquet files, 512 MB | 5.6, 4.9, 5.0 s | 6.0, 8.4, 7.8 s | 1.1 to 1.6 s |
| The same, in an earlier series | 6.4, 5.9, 6.0 s | 8.5, 7.4, 7.4 s | 1.3 to 1.5 s |
| The same, six pairs on the final source | 4.7 to 6.2 s, median 5.2 | 6.2 to 7.4 s, median 6.8 | 1.0 to 1.3 s |
| The same, with `s3.cache_percent=0` | 7.0, 4.3, 5.7 s | 7.8, 8.2, 7.5 s | 3.7 to 4.3 s |
| 1 CSV file, 167 MB | 8.9, 7.9, 5.8 s | 10.4, 7.2, 10.3 s | 0.4 to 0.8 s |
| 1,000 Parquet files of 47 kB | 3.9, 3.0, 3.3 s | 7.7, 6.8, 6.5 s | 3.3 to 3.6 s |
| The same, before `ObjectReader` and the prefetch of 8 files (one change) | 4.4, 3.2, 3.2 s | 11.7, 11.3, 8.5 s | 3.5 to 5.0 s |

The aim of 20% over local files is not shown: the medians are 23 to 56% slower for large files, with the store on the same cores.

## Left
- Measure with the store on other cores, with 30 ms of latency, and on an input larger than the cache. No real AWS endpoint or virtual-hosted bucket was tested; `ArchiveStoreTest` covers HTTPS.
- The last pass stores blocks that nobody reads again. For Parquet it could bypass the cache, and save a write and a hop for most bytes.
- The final check sends one HEAD for each object, from as many threads as the coordinator has cores. A second listing would be faster for millions.
- A pattern with a slash lists everything below its literal directory.
