# Package structure and node wiring

## Problem

In 1eedaa4, 43 of 79 packages were in cycles. Most came from a module's root package holding both its assembly (`ClusterRuntime`,
`Fragments`, `Planner`, `TapServer`) and leaf types that every subpackage uses. By 1b0bcfa, `executor.aggregate` had 66 classes, and seven
other packages had 31 to 44. `NodeRuntime` gave any class every cluster service, so a constructor said nothing about a class's dependencies.

## Packages (a745c09, 9bfbbc8)

| option | outcome |
| --- | --- |
| Break each cycle with an interface | Not tried: a class graph with virtual moves showed that moves remove all cycles but one. That was `LocalNode` naming `Main.class`, which became a string. |
| Keep leaf types in the root and move the assembly down | Fewer changed imports, but a reader looks for a module's entry point in its root. Rejected. |
| Keep the assembly in the root and move leaf types down | Chosen. |

The cost is visibility: about 610 package-private declarations became public. They were found with javac's attributed trees, so only
those referenced across a new boundary changed. `planner.binding` keeps 30 classes, because its binders are mutually recursive.

The worker's warm-up needs the planner, which is why it was in `cli`. The worker module now depends on the planner, and
`ArchitectureTest` confines that dependency to `worker.warmup`, which plans in a child process.

## Wiring (05f91d5)

Components take the services that they use as constructor parameters: most need one to five. Those that assemble a subsystem need up
to nine (`JobManager`), and the job classes share theirs through the record `JobContext`. Narrower locator interfaces would have kept the
parameter lists short, but would hide dependencies in the same way.

## Duplicates that remain

Kernels such as `BitmapKernels` and `GatherKernels` repeat a loop for each primitive type, since Java has no generics over primitives.
`IngestService` keeps its four load contexts in an LRU map and not in Caffeine, whose admission by frequency can prefer finished phases to a new one.
