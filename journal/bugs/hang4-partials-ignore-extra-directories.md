# HANG4: partial results ignored a worker's extra directories

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With `--dir` on a small or failed disk and free space in `disk.extra_directories`, a large job never completed, and a query failed with status 503.

**Cause.** Partial results were always written under `--dir`, while the check for space summed all disks.

**Fix.** Each partial file goes to a healthy disk that is chosen by free space, like any other file. Reading, restoring and deleting look at every disk that is not hung.
Existing files under `--dir` are found as before.

**Cost.** With several disks, finding a file takes up to one `stat` for each further disk.

**Test.** `PartialDirectoriesTest`.
