# A load from older metadata overwrote the published release

- **Found by:** an independent model-run test of upgrades and restores.
- **Symptom:** After an upgrade, a mistaken restore of a backup from during a load, and a return to the newest metadata, every replica of the release failed its checksum.
- **Cause:** The older metadata showed the release as loading. The load resumed in the same directory and replaced the files by name, with the new version's bytes.
  Invalid input or a drop of that load deleted the directory.
- **Fix:** A load's record holds the store's generation. Before each attempt, an abort and a drop, `LoadDirectoryGuard` compares it with the current one.
  If it differs and a worker has a manifest in the directory, or does not answer, the load gets a new directory. The former one gets no tombstone.
- **Cost:** Each attempt and each drop of a load makes a few more metadata requests. If all members restart while a load is being staged, a load that is resumed afterwards
  writes its files again, and the first copy stays on the workers. The same holds for a load that 0.4.0 was staging. A load that is dropped in a later generation
  while no worker is registered, or one does not answer, leaves its files too.
- **Not covered:** A worker that joins during an attempt and has the only reachable manifest; staging may replace its replicated tables.
  The files of a base that the older metadata shows as dropped are deleted when its derived load ends, unless that load stages them again.
- **Test:** `LoadDirectoryGuardTest`.
