# HANG32: a queued wide download blocked all other large downloads

**Found by** an independent model-run test of the fix for [CRASH29](crash29-wide-downloads-exhaust-heap.md), of which it is a regression. On a coordinator of 1 GB, one user read a VOTable of 900 `DOUBLE` columns at 1 MB/s, and a second requested one.
A third user's CSV of 8.5 MB then got no response in 20 s, against 0.3 s before that fix. Rows of 16 MB did the same.

**Causes.** Such a download reserved three quarters of the budget for as long as its client read. That is a user's whole share, so one reader blocked all other anonymous downloads.
The second was first in the `AdmissionQueue`, which let no lighter request overtake it.

**Fix.**
- In every `AdmissionQueue`, other users' requests overtake while they together leave room for the first one. It is therefore admitted at the latest when the earlier requests have ended.
- Downloads above a quarter of the budget share one reservation, `TimeSlicedMemory`, which counts towards no user's share. Only one encodes at a time, so CRASH29 stays fixed. At the end of its time slice, a download spills the bytes that its client has not read,
  releases its buffers and source, and later continues at the next segment, as a range request does. No file changes.
- A user's further downloads leave a quarter of what all others leave, so that one user cannot take both the shared reservation and the rest.

With three readers at 1 MB/s, two narrow downloads took 0.5 s and two more wide ones 1.4 and 2.2 s. Before, none of the four got a response within 20 or 40 s.

A later model-run test found that measuring a Parquet file for a range or `HEAD` request still queued for a reservation of its own, and all later wide downloads behind it.
It now takes a lease without a time slice, which covers its footer (`measuresAWideParquetFileBesideAStalledWideDownload`).
It also found that a spill to a hung disk kept the only time slice. A spill now fails after 5 s, as on a full disk (`completesWideDownloadsWhileTheSpillDirectoryIsBlocked`).
A download that has already spilled bytes in that slice must still read them back, so a disk that also blocks reads can keep the slice.

**Cost.** Two downloads of between a quarter and half of the budget no longer encode in parallel. Each slice reopens the result. Up to 32 downloads hold 256 KiB of unreserved heap and a few segments on disk, and together up to 32 MiB of Parquet footers.
A Parquet file with a larger footer, from about 300,000 rows of 900 columns without stored row groups, keeps its own reservation, so its slow reader still blocks other wide downloads and those of its user.
`completesAWideDownloadBesideAStalledOneWithAVeryLargeFooter` is expected to fail.
Many slow readers of narrow results still make further downloads queue, including the first wide one.

**Tests.** `ResultStreamerTest.admitsANarrowResultWhileASecondWideOneIsQueued`, `completesOtherDownloadsBesideAStalledWideOne` and `completesOtherDownloadsBesideAStalledOneOfLongRows`;
`AdmissionQueueTest.admitsLighterRequestsThatLeaveRoomForTheWaitingOne`.
