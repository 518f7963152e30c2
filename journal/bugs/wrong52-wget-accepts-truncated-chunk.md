# WRONG52: wget accepted a download that the coordinator's stop had truncated

**Found by** an independent model-run test of the clients. After SIGTERM or SIGKILL during a chunked download, wget 1.21.3 exited with 0 and left 36,000 of 492,078 lines, in 8 of 8 runs.

**Cause.** wget takes an orderly close within a chunk for the end of the body. Only a body with a Content-Length had `SO_LINGER` set to 0, which makes any close a reset.

**Fix.** Every body of several writes has that option until its last byte. A failure that the server handles between two chunks still closes in order, so that the error marker of a VOTable arrives.

**Test.** `SyncQueryTest.neverEndsAnIncompleteChunkWithAnOrderlyClose`.
