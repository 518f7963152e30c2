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
