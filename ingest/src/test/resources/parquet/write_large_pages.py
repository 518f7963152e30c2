"""Writes large_pages.parquet: one version 2 page of 1,200,001 values for each encoding that DuckDB does not write."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROW_COUNT = 1_200_001
rows = np.arange(ROW_COUNT)
is_null = rows % 1200 == 3
table = pa.table(
    {
        "name": pa.array(np.char.add("ZTF", (rows % 120).astype(str)), mask=is_null),
        "flag": pa.array(rows % 3 == 0, mask=is_null),
        "code": pa.array((rows % 12).astype("S4"), pa.binary(4)),
        "missing": pa.nulls(ROW_COUNT, pa.int64()),
    }
)
pq.write_table(
    table,
    Path(__file__).with_name("large_pages.parquet"),
    data_page_version="2.0",
    compression="zstd",
    use_dictionary=False,
    column_encoding={"name": "DELTA_BYTE_ARRAY", "flag": "RLE", "code": "BYTE_STREAM_SPLIT", "missing": "DELTA_BINARY_PACKED"},
    row_group_size=ROW_COUNT,
    data_page_size=1 << 30,
    max_rows_per_page=ROW_COUNT,
    write_page_checksum=True,
)
