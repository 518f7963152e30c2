# K27: no report after a coordinator's machine was lost, and "cut off" on busy coordinators

- **Found** once, in the runs of scan-groups.md.
- **The report.** By reading, the benchmark was slow and not stuck: after the shared run it runs one scan of each template alone, and every other
  request waited 10 s for a connection to the lost machine. It now tries such a coordinator last for a minute (`CoordinatorsTest`).
- **"Cut off".** Long queries caused it by occupying the carriers, which hang2-costly-planning.md fixes. After that fix, a local cluster of
  two coordinators and three workers logged no route change during 25 pauses of 0.9 s of one coordinator under 200 lookups per second, nor during
  ten concurrent lists of 100,000 IDs (475 lookups, p99 0.47 s).
