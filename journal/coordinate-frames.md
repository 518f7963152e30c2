# Coordinate frames

## Problem
A geometry without a system adopted the other argument's, so `CONTAINS(POINT(ra, dec), CIRCLE('GALACTIC', 0, 0, 1))` returned
the rows at ra = 0, dec = 0. Any word was accepted as a frame, and `FK5 J1975` counted as ICRS.

## Decisions
| question | options | choice |
| --- | --- | --- |
| The frame of a comparison | Always ICRS; the first argument's; the one with the fewest conversions for each row. | The last. Rotations keep distances and great circles, so only the cost differs. Constants fold, and the existing pruning applies. With ICRS always, `POINT('J2000', ra, dec)` would not prune. |
| A geometry without a system | Always ICRS; an error beside another frame; inference. | ICRS, unless functions, UCDs or names imply another frame. Without inference, `POINT(l, b)` in a galactic circle would have changed from right to wrong. An error would refuse ordinary uploads. |
| `POINT('GALACTIC', ra, dec)` on position columns | Trust the label; trust the columns; an error. | An error: either guess is a wrong answer for some users. |
| FK5 | A synonym of ICRS; a rotation of at most 32 mas. | The rotation, since astrometry is compared at that level. |
| Ecliptic | Mean or true equinox. | Mean, J2000. The true one differs by 14 arcsec. |

FK4 is no pure rotation, and is refused. The expected values in `frames.sql` are from astropy 8.0.1.
