# A download waited 60 s for a paused coordinator during an upgrade

- **Found by** an independent model-run test, as a lead. It needs a rolling upgrade: with coordinators of one version, the download took 0.5 s.
- **Symptom.** A Parquet download from an upgraded coordinator took 60.5 s if the remaining coordinator of 0.4.0 had just been paused.
- **Cause.** `DownloadRelay` checked the peer's membership only before its request. The kernel accepts the connection for a paused process, so the request waited for the read timeout.
- **Fix.** The wait for the headers also ends when that peer leaves the cluster, after which the download proceeds like one that starts then. A shorter timeout would abandon a healthy peer on which the download is queued.
- **Cost.** None. A peer that pauses after its headers still breaks the download after 60 s.
- **Test.** `PausedRelayTest`.
