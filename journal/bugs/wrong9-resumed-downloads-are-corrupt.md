# WRONG9: resumed downloads were corrupt

**Found by** an independent model-run test of clients and security.

**How it showed.** The documented `curl -C -` stored an error document and later appended the rest of the result to it. A coordinator that forwarded
a download sent other Parquet bytes under the same ETag, so a part that was resumed on another coordinator was unreadable.

**Cause.** The command lacked `--fail`. Row groups end at a size that counted whole string dictionaries; the first batch of a part is a slice that keeps its dictionary, unless forwarding has compacted it.

**Fix.** The command has `--fail`. `SegmentReader` compacts the dictionaries of every batch as forwarding does, so the bytes depend only on the stored rows.

**Cost.** One more copy of each batch's dictionary-coded strings in a download; not timed by itself. The encoding version rose from 5 to 6, so stored layouts are measured again, and a download that began before the upgrade must start again.

**Test.** `SegmentReaderTest`.
