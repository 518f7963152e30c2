# FAIL48: the warm-up's marker outlived it, and the recommended heap disabled it

- **Found by:** an independent model-run test of the deployment guide.
- **Causes:** Only the warm-up's daemon thread deleted `--warm-up-file`, and nothing deleted a former `--ready-file`. The guide recommended an `-Xms` that leaves no memory for the child process.
- **Fix:** A node deletes both files when it starts, and the warm-up's when it stops. The guide recommends an `-Xms` that leaves room.
- **Not covered:** SIGKILL of both a node and its child leaves the warm-up's temporary directory.
- **Test:** `NodeWarmUpTest.deletesTheMarkerFileOfAnEarlierProcess`.
