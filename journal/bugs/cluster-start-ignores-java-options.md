# The documented OIDC trust store had no effect with `cluster start`

**Found by** an independent model-run test of the clients.

**Cause.** The docs named only `SKYSHARD_JAVA_OPTIONS`, which applies to the command's own JVM. `cluster start` gives its nodes the options of `--jvm-option`.

**Fix.** The docs name both. The code is unchanged: `--jvm-option` is stored, so it survives a restart from another shell, and a heap size for the command must not reach every node.
No test was added.
