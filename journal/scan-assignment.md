# One assignment of chunks and cached columns for the whole cluster

## Problem
At 68db5a18 the survey day on 300 workers with limited disks took 184 s against a limit of about 80 s, with the disks 91% busy.

## Question for 30 machines
For each scan, which worker was last, with how many bytes assigned, cached and read, and what did it wait for? One machine cannot answer
this: its workers share a disk and a page cache, and `scan.bytes_per_second` limits cached reads too. The loss is already large at
30 workers, so the trace uses 30 machines with one worker and one disk each (60 MiB/s, 1,500 operations per second, `scan.page_cache=250m`).

That trace took only 107 s, so a second one used 10 machines with three workers on each disk, as the run on 300 workers had. The same
layout then answers whether the redesign removes the loss that comes from real shared disks and unequal processors.

## Question for 100 machines
Does the redesign keep its gain on 300 workers, where an earlier prototype failed and where each transfer costs the coordinators a task for
every scan? What do one slow disk, one lost machine and the peak cost there? The maximum of 300 noisy workers and the coordinators' load
do not show on 30. The layout is that of the run of 68db5a18, which runs first on the same machines.
