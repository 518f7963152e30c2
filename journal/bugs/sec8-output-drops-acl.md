# SEC8: `-o` dropped the ACL of a file that it replaced

**Found by** an independent model-run test of the clients' fixes.

**Symptom.** Named users lost their access, and the owning group got the rights of the ACL's mask. In a directory with a default ACL, the new file also gained users that the old one lacked.

**Cause.** Only the permission bits were copied, whose group bits hold the mask.

**Fix.** `PosixAcls` copies the attribute `system.posix_acl_access`, or removes an inherited one, while the new file is still private. If that fails, only the owner keeps access.
If the group cannot be kept, neither it nor the users that the old file excluded get any rights.

`Files.copy` with `COPY_ATTRIBUTES` does carry the ACL (`UnixUserDefinedFileAttributeView.copyExtendedAttributes` in JDK 25). It was not used, because it copies the old contents,
needs read access, ignores errors, keeps an inherited ACL, and creates the file with the mask as the group's rights before it sets the ACL.

**Cost.** Two system calls. The ACLs of NFSv4 and macOS are not copied.

**Test.** `ClientCommandTest.keepsTheAclOfAReplacedFile`.
