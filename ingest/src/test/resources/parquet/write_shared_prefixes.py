"""Writes shared_prefixes.parquet: one DELTA_BYTE_ARRAY page of under 1 MB that decodes to 40 MB."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

pq.write_table(
    pa.table({"name": ["x" * 2000 + str(row % 10) for row in range(20_000)]}),
    Path(__file__).with_name("shared_prefixes.parquet"),
    compression="zstd",
    use_dictionary=False,
    column_encoding="DELTA_BYTE_ARRAY",
    write_statistics=False,
)
