# A pause during a rolling upgrade enabled the new result format

**Problem.** The last coordinator of 0.3.0 was paused for 15 s, and so left the membership. The upgraded coordinator then stored a result as
[row groups](../stored-row-groups.md). After the pause, a download of it through the older coordinator broke off. Nothing was lost. The
[usage totals](../usage-totals.md) relied on the same test, and could have missed that coordinator's later commits for a day.

**Fix.** These two decisions refuse no request, so they can afford to wait: they also count an outdated node for 10 minutes after it has left, unless it registers
as upgraded. Loads [do so too](fail39-paused-old-node.md), except after a planned shutdown, since "stop that node" must unblock them. A stored list of outdated nodes would survive a
coordinator's restart, but a retired node would need an operator's command.

**Test.** `ReleaseLoadTest` checks the membership.
