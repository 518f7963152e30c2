# The export of a release with geometry columns could not be loaded

**Found by** exporting such a release and loading the exported manifest, which failed with "has no column '_skyshard_bounds_6_ra'". No release had the bug.

**Cause.** A load ignores the hidden bounds in exported files, but the exported manifest declared them. The test loaded an exported file with a manifest of its own.

**Correction.** The manifest lists only visible columns. `test_footprints.py` loads a whole export.
