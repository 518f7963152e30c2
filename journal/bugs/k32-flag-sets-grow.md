# K32: two sets of flags grew with every publish and drop

**Found by.** A model's reading of the code.

**Symptom.** Never seen in a run: each flag takes about 50 bytes.

**Cause.** Members and coordinators kept the ID of every flag that was ever set.

**Fix.** A member keeps 65,536, and then forgets them under a new incarnation, which readers already treat as a restart. A coordinator
keeps the latest 1,024.

**Cost.** None.

**Test.** `MemberFlagsTest`. The coordinator's bound is a library cache, and has no test of its own.
