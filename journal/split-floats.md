# Compressing floating-point columns

**Problem.** Scans of wide tables are disk-bound, with the processors nearly saturated too. Noisy floating-point columns are
95% of the bytes, and files must remain standard Parquet.

## Sizes
Four pages of each floating-point column of a generated wide chunk, relative to PLAIN. A *plane* is the bytes at one position of every
value. The last row is calculated from each plane's distinct bytes, without headers.

| BYTE_STREAM_SPLIT and | object | detection |
| --- | --- | --- |
| Zstandard level 1 on the page | 0.86 | 0.80 |
| Zstandard on each plane | 0.82 | 0.77 |
| codes of one length for planes with at most 64 distinct bytes | 0.86 | 0.83 |

Nearly all of the gain is in the plane with the sign and exponent. [file-encoding.md](file-encoding.md) measured Zstandard's
cost with pyarrow at 2 ns per value, twice our whole decoding; we did not build that variant.

## Huffman codes of one length
A Huffman table whose symbols have equal weights is bit packing. The writer therefore builds Zstandard frames itself, with
one raw, constant or such a Huffman block for each plane. Other programs use their Zstandard library; we unpack with vector
instructions. The symbols form at most three runs, so a code becomes its byte by two comparisons. The runs are repeated in an
extension field of the page header, so we never decode a table. `SplitPageTest` compares random pages with the reference library.
It caught one mistake: the weights' last state must consume a bit, or the decoder does not see the end.

`StorageBenchmark`, one thread on cached data, on an otherwise idle AMD EPYC with AVX2; medians of six runs in three alternations:

| | PLAIN | compressed |
| --- | --- | --- |
| bytes of a REAL value | 4.01 | 3.40 |
| ns per REAL value | 0.93 (0.82-1.21) | 1.13 (1.11-1.26) |
| ns per row of 17 columns | 20.7 (19.9-22.9) | 24.4 (23.8-26.8) |

Wide detections shrink from 224 to 190 bytes, and objects' columns from 3,817 to 3,316. At 62 MiB/s for each core, the decoding
costs under 1% of the core. On cached narrow data it would add a fifth to decoding and gain nothing, so only tables of more than
32 columns were compressed, until [child-encoding.md](child-encoding.md).

## Leading bytes that repeat
The detections of one object have similar values, which codes of one length cannot exploit. Zstandard level 1 with matches of at least 7 bytes,
on the leading planes of 60 pages, on a busy shared machine:

| | `psf_flux` | `psf_flux_err` | `psf_fwhm` | `sky_background` | `ra` |
| --- | --- | --- | --- | --- | --- |
| bytes per value, before | 3.69 | 3.35 | 3.15 | 3.27 | 6.15 |
| the leading planes, compressed | 0.23 | 0.04 | 0.03 | 0.21 | 0.07 |
| ns per value to decompress | 2.7 | 0.8 | 0.4 | 2.7 | 1.3 |
| bytes per value, after | 3.24 | 3.07 | 3.04 | 3.27 | 5.00 |

The processors limit part of a list too, so the library is used only where it halves those planes. Runs instead of a bitmap for 1% of NULLs
explain about 0.08 bytes of the first two columns. Together, wide detections shrink from 190 to 177 bytes. The effect on throughput was not measured
separately; in the simulation, 10% fewer bytes gave 5 to 11%.
