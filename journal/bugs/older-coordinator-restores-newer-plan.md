# A job failed when a coordinator of 0.3.0 took it over during a rolling upgrade

**Found by** killing the one upgraded coordinator of two while it ran a job with `ivo_healpix_index(3, ra, dec) > 5`. The other restored the checkpoint's plan,
which prunes by HEALPix cells, and failed the job with "the region has no kind". With `+ 0` after the index, which prevents the pruning, the job completed.

**Cause.** Plans gained fields for SQL that 0.3.0 accepts too, and no format version changed.

| option | assessment |
| --- | --- |
| Raise the plan's version | Older workers would refuse every plan of a newer coordinator, though they can run most. |
| Raise the checkpoint's version (chosen) | An older coordinator starts such a job again with its own plan. A newer one continues from either version. |

Of 19 queries that a newer coordinator sent to workers of 0.3.0, against the documented order, 5 were answered correctly and 14 failed with an internal error.
None gave a wrong answer: the new optional fields only prune, and an unknown function, type or kind of region is an error.
