# FAIL6: `--output-directory` replaced an existing directory

**Found by** an independent model-run test of clients and security.

**How it showed.** A directory of mode 700 became 755, `-d .` left the shell in a deleted directory, and a mount point failed after the whole download.

**Cause.** The parts were collected in a sibling, which was renamed over the existing directory.

**Fix.** For an existing directory, they are collected in a hidden directory inside it, and moved out once all are complete. A new name is still created by one rename. The directory, and
the file of `--output`, are now synced before the command succeeds.

**Cost.** In an existing directory the complete parts appear one by one; each name states how many there are.

**Test.** `ClientCommandTest.fillsAnExistingOutputDirectory`.
