# A node with under 192 MB did not start

**Found by** an independent model-run test of the metadata fixes.

**How it showed.** `node metadata --memory 160m` ended with the JVM's "Incompatible minimum and initial heap sizes".

**Cause and fix.** The initial heap was a third of the maximum, and so below the minimum of 32 MB. It is now at least that.

**Test.** `FatalErrorTest.givesTheSmallestHeapOptionsThatTheJvmAccepts`.
