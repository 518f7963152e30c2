"""Writes a release, an external catalog and two catalogs of value-added tables to the working directory."""
from pathlib import Path

import duckdb

TABLES = {
    "dr1.object": """SELECT 7 * i AS object_id, 360 * uniform(i, 1) AS ra,
                            degrees(asin(2 * uniform(i, 2) - 1)) AS dec, 100 * uniform(i, 3) AS flux
                     FROM range(200000) t(i)""",
    "dr1.detection": """SELECT CASE WHEN i % 997 = 0 THEN NULL WHEN i % 499 = 0 THEN -1 - i % 40
                                    ELSE 7 * (i % 190000) END AS object_id, i % 20 AS visit_id, uniform(i, 4) AS flux
                        FROM range(500000) t(i)""",
    "dr1.visit": "SELECT i AS visit_id, i % 3 AS band_id FROM range(20) t(i)",
    "dr1.named": "SELECT 'N' || object_id AS name, ra, dec FROM dr1.object WHERE object_id < 3000",
    "gaia.source": """SELECT (object_id // 7)::INTEGER AS source_id, object_id AS match_id,
                             (ra + 0.02 * uniform(object_id, 5)) % 360 AS ra, dec, 20 * uniform(object_id, 6) AS g
                      FROM dr1.object WHERE object_id % 10 = 0""",
    "gaia.epoch": "SELECT source_id, i AS band_id, g + i AS mag FROM gaia.source, range(2) t(i)",
    "gaia.band": "SELECT i AS band_id, 'band ' || i AS label FROM range(3) t(i)",
    # Some parent IDs are NULL, some belong to orphans of dr1, and some are unknown to dr1.
    "pz.photoz": """SELECT i AS estimate_id, CASE WHEN i % 1009 = 0 THEN NULL WHEN i % 101 = 0 THEN -1 - i % 80
                                                  ELSE 7 * (i % 60000) END AS object_id, uniform(i, 7) AS z
                    FROM range(90000) t(i)""",
    "pz.lens": "SELECT object_id + 1 AS lens_id, ra, dec FROM dr1.object WHERE object_id % 1000 = 0",
    "ml.class": "SELECT (i - 100)::INTEGER AS object_id, i % 4 AS class_id FROM range(50000) t(i)",
    "ml.image": "SELECT object_id - (flux < 1)::INT AS object_id, (ra + 2) % 360 AS ra, dec FROM dr1.object",
    "ml.note": "SELECT 'N' || i AS name, i AS score FROM range(200) t(i)",
}
POSITION = "ra_column: ra, dec_column: dec"
KINDS = {
    "dr1.object": f"kind: partitioned, id_column: object_id, {POSITION}",
    "dr1.detection": "kind: child, parent: object, parent_id_column: object_id",
    "dr1.named": f"kind: partitioned, id_column: name, {POSITION}",
    "gaia.source": f"kind: partitioned, id_column: source_id, {POSITION}",
    "gaia.epoch": "kind: child, parent: source, parent_id_column: source_id",
    "pz.photoz": "kind: child, parent: dr1.object, parent_id_column: object_id, id_column: estimate_id",
    "pz.lens": f"kind: partitioned, id_column: lens_id, {POSITION}",
    "ml.class": "kind: child, parent: dr1.object, parent_id_column: object_id",
    "ml.image": f"kind: child, parent: dr1.object, parent_id_column: object_id, {POSITION}",
    "ml.note": "kind: child, parent: dr1.named, parent_id_column: name",
}

duckdb.sql("CREATE MACRO uniform(i, salt) AS hash(i * 16 + salt) / 2 ** 64")
manifests = {}
for name, query in TABLES.items():
    schema, table = name.split(".")
    duckdb.sql(f"CREATE SCHEMA IF NOT EXISTS {schema}; CREATE TABLE {name} AS {query}; COPY {name} TO '{name}.parquet'")
    manifests.setdefault(schema, f"{'release' if schema == 'dr1' else 'catalog'}: {schema}\ntables:\n")
    manifests[schema] += f"  - {{name: {table}, files: [{name}.parquet], {KINDS.get(name, 'kind: replicated')}}}\n"
for schema, text in manifests.items():
    Path(f"{schema}.yaml").write_text(text)
