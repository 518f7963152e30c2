# `ReleaseCrashTest` waited forever for a commit that the command did not need

**Found by** a run with `-Dskyshard.crashes=all`, which hung after the new release was published and the old one deleted.

**Cause.** The test was wrong. It expected `publish` and `drop` to make a second commit, but the maintenance thread of any coordinator may complete the pending switch first,
and the command then rightly commits nothing. A delay of 4 s after the first commit shows this on 202bcee too. Commits of other callers restarted the debugger's timeout.

**Fix.** For those two steps the test suspends both coordinators' maintenance threads until it has reached the commit. `NodeDebugger` has one deadline for each wait.

**Result.** With the delay, the case fails after a minute without the suspension and passes with it. All 92 cases passed once, in 24 minutes. There were 100 until `publish` lost a commit.
