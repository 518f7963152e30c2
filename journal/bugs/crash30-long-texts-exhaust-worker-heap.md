# CRASH30: a table of long texts exhausts a small worker's heap

- **Found by:** a review of the loader, and then loads of 500 to 640 MB in two chunks on a worker of 1 GB with two cores.
- **Symptom:** With texts of 100 kB, an attempt of the load ran out of heap, and the retry succeeded. A job with `SELECT *` exhausted the heap with texts of 100 kB, of 2 MB, and with 200 columns of 500 bytes, and failed in three of four runs. No node exited.
- **Cause:** Only arrays limited the bytes of a page and of a scan's batch, and texts could fill three times the writer's nominal buffer. A heap dump of the load had two buffers of 187 MiB.
  One of the job with 200 columns had each thread's pages twice: 209 MiB as read, and 195 MiB as parsed dictionaries.
- **Fix:** Texts are long from a mean of 256 bytes for each row. The writer ends their row group at half its nominal buffer, and shortens their pages as for arrays.
  A reader copies only the requested rows of a page of long texts, limits its batches as for arrays, and frees the page when it is detached. That also serves files of earlier versions.
- **Cost:** Files with long texts have more row groups and pages, in the same format. A scan looks up the page sizes of its text columns for each batch.
  A generated release and tables with texts of about 200 bytes have the same files as before, and a stored job has the same downloads.
- **Still open:** A page is read whole to verify its checksum, so each scan thread holds one page for each column: up to about 144 MiB in all for a file of an earlier version, until its table is loaded again.
  Over such files, the three jobs pass on 1 GB with two cores; with four, the one with 200 columns still fails. Over new files, they pass with four too.
  By reading, large pages also remain for a few long texts in a row group whose mean is short. Long texts that repeat share a dictionary page, which is read whole too.
- **Tests:** `LongTextBufferTest`, `LongTextPageTest`, `SharedScanTest.limitsBatchesToTheRowCountOfTextReaders`. The open part is `LongTextPageTest.allocatesLessThanHalfOfALargePageForThreeRows`, which is expected to fail.
