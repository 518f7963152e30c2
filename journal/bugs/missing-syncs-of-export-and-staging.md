# An export was not synced, and staging trusted a repeated sync

- **Found by.** An independent model-run reading of the code. No loss was observed.
- **Symptom.** A power loss after `release export` could lose files that the command had reported. After a failed `fsync`, the
  next attempt to stage a release could accept pages that were never written.
- **Cause.** The export had no `fsync`. Linux reports a failed write-back only once.
- **Fix.** The export syncs its files and directories before it writes and syncs the manifest. A worker writes a file again whose
  sync has failed. Checksums are still computed from cached pages where those exist, and a worker that restarts forgets a failed
  sync.
- **Cost.** One sync for each exported file.
- **Test.** `FailedSyncTest`. No test cuts the power after an export.
