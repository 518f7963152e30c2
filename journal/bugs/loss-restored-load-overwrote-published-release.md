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
- **Absent workers (LOSS38):** A staging and a drop also affect workers that join later, so the guard runs again before them. A manifest is written to two failure domains,
  so the directory is kept only if the workers that are absent, or have a failed disk, are in at most one. Otherwise the load is written again.
- **A dropped base:** An independent model-run test of the operator's tools lost a derived release whose base the older metadata showed as loading. The drop of that base had deleted
  its manifest, and kept the shared files. So files on a worker without the load's marker count as staged too. After a restart of all members, the guard therefore lists the whole directory,
  and a small load moves needlessly if a worker has only received replicas.
- **Limit:** The older metadata must know a worker that took part in the staging, or one must be running.
- **Test:** `LoadDirectoryGuardTest`.
