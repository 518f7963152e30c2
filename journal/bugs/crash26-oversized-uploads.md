# CRASH26, HANG27: oversized uploads exhausted the heap, or blocked other uploads

- **Found by:** an independent model-run test of uploads.
- **Symptom:** Small files that decode to gigabytes got 503 after heap errors. Two compressed CSV files kept both decoder threads busy after their clients had left.
- **Cause:** Limits were checked only after a whole inspection and a whole batch. Each doubling of the reservation repeated the inspection. Nothing cancelled a decoder, or shared the threads.
- **Fix:** `DecodingLimits` bounds rows, decompressed bytes, lines, XML elements and binary VOTable cells while they are read, and its stream checks for interruption. `TableDecoder` inspects once. A disconnect interrupts it, and a user gets two of four threads.
  Parquet's footer shows oversized arrays, `DictionaryEntries` bounds a batch by the longest dictionary entries (below 256 rows only to fit 1/32 of the heap), and decoders reserve memory for list elements.
- **Cost:** Each text dictionary of a Parquet input is decompressed twice. 
- **Large pages:** An upload's Parquet page was decoded whole, so 40 million list elements exhausted a heap of 600 MB. Uploads now split pages over 9 to 16 MB in temporary files, as loads do, and that pass refuses an oversized array.
  Splitting alone did not suffice: a batch sized by the footer's mean held 50 adjacent arrays of 900,000 elements. The pass also measures the densest rows, and sizes the batches by them.
  Such an upload needs disk space, and each doubling of its reservation repeats the pass: 3 million elements took 1.3 to 1.6 s instead of 0.8 s, and refusing 50 million took 7.5 s.
- **Tests:** `TableDecoderTest`.

## Many columns, shared prefixes, and no disk
- **Found by:** an independent model-run test of the fix above.

| symptom | cause | fix |
| --- | --- | --- |
| An upload of 552 KB with 200 list columns ended a coordinator, and a load of 60 ended a worker (also in 0.4.0). | No page under 9 MiB was split, but the library decodes a page of every column at once. | If the pages of a row group together need over half of the heap, or for an upload a quarter (an eighth with lists), each column gets an equal share, and its copy has smaller pages. The footer's sum over all arrays refuses an oversized upload first. |
| An upload of 15 KB wrote 3.3 GB to disk, and smaller ones exhausted the heap. | DELTA_BYTE_ARRAY pages were judged by their encoded size. | Their prefix lengths are summed before decoding, for the limit, the split and the batch size. All copies of a file share one limit, which is checked with the disk and cancellation every 4 MiB. |
| With a full disk, an upload of 144 KB got 503, and with a read-only one 400 with a server path. 0.4.0 answered. | Splitting needs temporary files. | The original chunk is read if the pages fit in a third of the heap. Otherwise the answer is 503. |

- Batches of long PLAIN strings were sized only by their value count. They are now also sized by the footer's bytes per row.
- Strings and arrays of up to 64 bytes may be deduplicated, so both early refusals omit 64 bytes of each.
- **Cost:** DELTA_BYTE_ARRAY pages are decompressed twice, and the page headers of large row groups are read twice. Wide files need temporary disk.
  On a busy machine, an upload of 150 list columns (150 MB decoded) took 23 s, where 0.4.0 ran out of memory. An eighth of the heap for all uploads made 150 scalar columns take 19 s instead of 7 s, so those get a quarter.
- **Tests:** `TableDecoderTest`. The check of a copy's length while it is written has no test of its own.
