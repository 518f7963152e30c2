# INPUT11: an edited FITS table with stale checksums is refused (a permanent limit)

**Found by** an independent model-run test of the fix that [verifies `DATASUM`](damage-passes-gzip-and-fits-checks.md). 202bcee loaded such a file.

**Run.** Astropy 8.0.1 wrote a table with `checksum=True`. One copy had one bit flipped on disk, which makes 1.75 of 1.5. In the others, astropy set that cell to 1.75.

| way of saving | cards | header matches `CHECKSUM` | data matches `DATASUM` | loads |
| --- | --- | --- | --- | --- |
| `HDUList.writeto`, after `open` with or without `checksum=True` or `memmap` | kept | yes | no | no; the file **equals the damaged copy byte for byte** |
| `hdu.writeto`, `fits.writeto(name, data, header)`, `BinTableHDU(data, header)` | kept | yes | no | no; the extension equals the damaged one |
| `Table.write`, or `writeto` after a change of the header or the row count | kept | no | no | yes |
| `fits.writeto(name, data)`, `checksum='remove'` | removed | | | yes |
| `checksum=True`, `mode='update'`, `fits.update` | renewed | yes | yes | yes |

**Conclusion.** No reader can accept the edit and refuse the damage. Nor does the size of the difference separate them: an overwritten sector changes the sum by any amount, as an edit does.
The refusal stays, because the old bug put wrong values into a release unnoticed. The error names both causes and the remedy, `checksum=True`.

**Tests.** `FitsFormatTest.verifiesADataSumUnlessTheHeaderHasChangedSince` asserts that message. The [manual](../../docs/loading.md#declared-contents) states the limit.
