# A coordinator that was cut off from one rack stopped its repair

- **Found by.** An independent model-run test of the fix of LOSS18.
- **Symptom.** While the first coordinator could not reach one of three racks, a lost worker of that rack was not replaced, although the other coordinator reached all.
- **Cause.** A coordinator gave up its repairs only when at most half of the workers answered.
- **Fix.** Each coordinator publishes how many registered workers have not answered it for 15 s. Only those with the lowest number maintain files.
- **Limit.** If every coordinator is cut off from some workers, replicas that need the maintainer's unreachable ones wait.
- **Cost.** One more directory listing a second. Health fails during such a partition.
- **Test.** `MaintenanceRolesTest`.
