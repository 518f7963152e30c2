# One cluster version

## Problem
Rolling upgrades started from three versions, and each had its own guards: a relay for downloads, a list of column types, a second way to count usage. A node that
was paused for over 10 minutes, or unseen by a coordinator, could still register after the upgrade, and then failed queries on new formats ([FAIL39](bugs/fail39-paused-old-node.md)).

## Options
| option | result |
| --- | --- |
| A number in a metadata entry, which each node compares with its own | Not built. Version 0.5.0 does not read it, so it would protect only the upgrade after next. A paused node would also race with the comparison. |
| Upgraded nodes ignore old registrations | Not built. The old coordinator would believe itself registered, and stay ready for the load balancer. |
| **The version is the ACL of `/nodes`** | Each session has an identity for every format level that it reads, and only the cluster's level may create children. The members check that in the transaction of each registration, whatever the client's version. |
| An operator's command finalizes the version, as in Kafka | Not built. Skyshard has no downgrade that the command would keep open, and a forgotten command would leave FAIL39. |

A coordinator raises the version once it knows no outdated node that may return, which is the condition under which loads are allowed again. `FormatLevel.checkNodes` and its
variants still guard new formats during the upgrade. A new node waits for three session timeouts before it refuses to run beside a version before 0.5.0, since the entries of a killed cluster outlive it.

## Deleted
`DownloadRelay` with its certificate checks, the hiding of results from old coordinators, `ColumnFormats`, the usage ledger's mode for 0.3.0, and the fallbacks for row groups, ranges and unreferenced files.
Records that 0.5.0 stored in the hidden form are still read. A version that changes the bytes of a download needs a new answer to [WRONG39](bugs/wrong39-resume-across-upgrade.md): 0.5.0 and later refuse a range whose job has another encoding version.

## Left
- A refused 0.5.0 node reports only ZooKeeper's `NoAuth` for its entry. A refused coordinator that was paused keeps running: it is not ready, but answers clients that address it directly.
- Metadata members have no registration, so their version is not checked. They keep a few branches for members before 0.5.0.
