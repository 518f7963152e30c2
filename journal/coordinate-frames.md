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

The expected values in `frames.sql` are from astropy 8.0.1.

## A typed attribute (INPUT19)
Files that declared FK4, galactic coordinates or radians were used as ICRS degrees: a match within 2 arcsec found 0 of 2 stars in 4 of 5 loads and
8 of 10 upload queries. `ColumnSchema` had no frame. The planner encoded one in UCD strings, which have no equinox and no unit, and it guessed from constant
factors which term of a sum was an offset.

`Coordinate` (frame with equinox, axis, unit, evidence) is now part of `ColumnSchema`, and is stored with releases, uploads and personal tables. A column without it, as all
older ones are, derives it from its UCD and unit. UCDs are parsed on input and generated on output.

| question | options | choice |
| --- | --- | --- |
| Placement | Place rows in the file's frame; overwrite the columns with ICRS; add ICRS columns. | Added columns. The first needs a frame in pruning, overlap and every join. After the second, `WHERE b > 30` would silently test a declination. The cost is two DOUBLE columns. `PositionBinder` substitutes them in conditions, so the file's columns prune too. |
| Stored releases | Reinterpret position columns by their UCDs; keep ICRS. | ICRS, because their rows were placed so. |
| Names | All convert; none does; those that spell a frame do. | The last. `glon, glat` has one meaning, and CSV has no other way to declare. `l, b` also are lengths, so a conflict is an error. With that, the offset heuristic had no use and is deleted. |
| A column in FK5 at J2000 | Rotate; use as ICRS. | ICRS. The difference is at most 32 mas, and a rotation would add columns to many ordinary catalogs. `POINT('FK5', x, y)` still rotates. |
| `POINT('ICRS', ra, dec)` on FK4 columns | Trust the call; trust the file; an error. | An error, as for position columns. |
| `ra * k` for a column in radians | Always degrees; always radians; compare `k`. | Degrees if `k` is within 0.1% of the unit's size, otherwise an error. Either fixed reading is wrong for `ra * 180 / PI()` or for `(ra1 + ra2) / 2`. |
| FK4 | A rotation alone; also the elliptic terms and the drift with the epoch. | All three: the terms reach 0.34 arcsec. They change a distance by at most 2 parts in a million, so comparisons may still run in either frame. |

`test_frames.py` compares 50 random positions in each frame and file format with astropy, by upload, by load and after a download, with a tolerance of 1 mas.
