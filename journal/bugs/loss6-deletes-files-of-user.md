# LOSS6: commands deleted the user's files under `--dir`

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** `cluster start` deleted `lib/`, a node deleted `tmp/` and `http/uploads/`, and `metadata backup` deleted `backup/` in the
leader's directory.

**Cause.** Scratch directories had common names, and were deleted without a check of who had created them.

**Fix.** `cluster start` deletes only its own snapshots in `lib/`. A member's scratch directories have names of their own, and it
refuses a `current` or `previous` that is not ZooKeeper's. A coordinator or worker refuses a directory that no node has used if it has
files in `tmp`, `partials` or `http/uploads`; the file `skyshard-node` marks a used one.

**Cost.** None. See also remainders-of-directory-identities.md.

**Test.** `DirectoryIdentityTest`, `MemberIdentityTest.deletesNoFileOfAnotherProgram` and
`ClusterLifecycleTest.deletesOnlyItsOwnLibraries`.
