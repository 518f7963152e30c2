# Power loss under load

## Question
Does a power loss under load lose anything that was acknowledged? Killing a process keeps the page cache, so no test on one machine shows a missing fsync.
Result storage, the job file collector and the usage totals have all changed since 0.3.0.

The smallest cluster that answers this has three machines, each with a metadata member, a coordinator and a worker, and a fourth for the client's record.
