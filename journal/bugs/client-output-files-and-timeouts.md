# Client commands changed permissions, mislabelled files and waited for ever

**Found by** independent model-run tests of the clients and of their fixes.

| symptom | cause | fix |
| --- | --- | --- |
| `-o` made a 0600 file readable by all. | A new file was renamed over it. | The new file is private while it is written, and then gets the old one's group, permissions and owner. |
| `-o x.fit` and `-o x.ecsv` held CSV. | Every unknown extension gave CSV. | More extensions are known, and those of other formats are an error without `--format`. |
| `-o` failed in a write-only directory. | A directory is synced through a descriptor, which needs read access. | That sync is omitted there, also for `--output-directory` and `release export`. |
| `--output-directory` failed behind a path prefix that ends in `/tap`. | The suffix was removed twice. | The clients for the parts get the full URL. |
| A download or listing from a paused coordinator never ended. | GET had no timeout. | 90 s of silence for listings, 10 minutes for downloads and the release API. A download without a first byte is repeated while `/health` answers. |

**Cost.** A download that has queued for 10 minutes goes to the end of the queue. POST requests, such as synchronous queries, still have no timeout before their response, since they may run for any time.

**Tests.** `TapClientTimeoutTest` and `ClientCommandTest`, in which `syncsEveryFileAndNewDirectoryOfAnExport` records the export's syncs.

The first fix lost ACLs: see [SEC8](sec8-output-drops-acl.md).
