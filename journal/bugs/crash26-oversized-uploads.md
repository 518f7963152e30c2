# CRASH26, HANG27: oversized uploads exhausted the heap, or blocked other uploads

- **Found by:** an independent model-run test of uploads.
- **Symptom:** Small files that decode to gigabytes got 503 after heap errors. Two compressed CSV files kept both decoder threads busy after their clients had left.
- **Cause:** Limits were checked only after a whole inspection and a whole batch. Each doubling of the reservation repeated the inspection. Nothing cancelled a decoder, or shared the threads.
- **Fix:** `DecodingLimits` bounds rows, decompressed bytes, lines, XML elements and binary VOTable cells while they are read, and its stream checks for interruption. `TableDecoder` inspects once. A disconnect interrupts it, and a user gets two of four threads.
  Parquet's footer shows oversized arrays, `DictionaryEntries` bounds a batch by the longest dictionary entries (below 256 rows only to fit 1/32 of the heap), and decoders reserve memory for list elements.
- **Cost:** Each text dictionary of a Parquet input is decompressed twice. Not covered: an upload's Parquet page is decoded whole, so one with tens of millions of list elements can still exhaust a small heap.
- **Tests:** `TableDecoderTest`.
