"""The external catalog `indexed`, whose tables are looked up by secondary keys and by footprints."""

from pathlib import Path

import duckdb

from run_files import quote_text

SOURCES_PER_OBJECT = 50
SOURCES_PER_ORBIT = 20
IMAGES_PER_OBJECT = 10
DETECTOR_COUNT = 189
HALF_WIDTH_DEGREES = 0.11
MAXIMUM_SINE_OF_DEC = 0.98
MANIFEST = """catalog: indexed
tables:
  - {name: dia_object, kind: partitioned, files: [dia_object], id_column: dia_object_id, ra_column: ra, dec_column: dec}
  - {name: dia_source, kind: child, files: [dia_source], parent: dia_object, parent_id_column: dia_object_id,
     indexes: [source_id, orbit_id]}
  - {name: visit_detector, kind: replicated, files: [visit_detector], indexes: [[visit_id, detector]]}
  - {name: image, kind: partitioned, files: [image], id_column: image_id, ra_column: ra, dec_column: dec,
     columns: [{name: s_region, type: REGION}]}
"""


def spell_uniform(salt: str) -> str:
    """Return an expression that is uniform in [0, 1) and determined by the column `range`."""
    return f"(hash(hash(range, {quote_text(salt)})) / 2.0 ** 64)"


def write_catalog(directory: Path, object_count: int) -> Path:
    """Write the input files, and return their manifest. No key is correlated with the position or with the order of the rows."""
    source_count, image_count = object_count * SOURCES_PER_OBJECT, object_count * IMAGES_PER_OBJECT
    position = f"360 * {spell_uniform('ra')} AS ra, degrees(asin({MAXIMUM_SINE_OF_DEC} * (2 * {spell_uniform('dec')} - 1))) AS dec"
    image_key = f"image_id // {DETECTOR_COUNT} AS visit_id, (image_id % {DETECTOR_COUNT})::INTEGER AS detector"
    vertices = ", ".join(f"(360 + ra + {east * HALF_WIDTH_DEGREES} / cos(radians(dec))) % 360, dec + {north * HALF_WIDTH_DEGREES}"
                         for east, north in ((-1, -1), (1, -1), (1, 1), (-1, 1)))
    queries = {
        "dia_object": f"SELECT range AS dia_object_id, {position} FROM numbers WHERE range < {object_count}",
        "dia_source": f"""
            SELECT range AS source_id, floor({object_count} * {spell_uniform('object')})::BIGINT AS dia_object_id,
                   range // {SOURCES_PER_ORBIT} AS orbit_id, {image_key}, {spell_uniform('flux')} AS flux
            FROM (SELECT range, floor({image_count} * {spell_uniform('image')})::BIGINT AS image_id FROM numbers WHERE range < {source_count})""",
        "visit_detector": f"""
            SELECT {image_key}, {spell_uniform('seeing')} AS seeing, {spell_uniform('zero_point')} AS zero_point
            FROM (SELECT range, range AS image_id FROM numbers WHERE range < {image_count}) ORDER BY hash(range)""",
        "image": f"""
            SELECT *, concat_ws(' ', 'POLYGON ICRS', {vertices}) AS s_region
            FROM (SELECT range AS image_id, {position} FROM numbers WHERE range < {image_count})""",
    }
    directory.mkdir(exist_ok=True)
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        # DuckDB scans a stored table with all threads, but the function range() with one.
        connection.execute(f"CREATE TABLE numbers AS FROM range({source_count})")
        for table, query in queries.items():
            connection.execute(f"COPY ({query}) TO {quote_text(directory / table)} (FORMAT parquet, PER_THREAD_OUTPUT, OVERWRITE)")
    (directory / "release.yaml").write_text(MANIFEST)
    return directory / "release.yaml"


def describe_index_sizes(cluster_directory: Path, object_count: int) -> str:
    """Return the bytes for each row of one replica. A table's indexes have equally many shards, which are numbered in manifest order."""
    cells = []
    for table, rows_per_object, index_names in (("dia_source", SOURCES_PER_OBJECT, ["source_id", "orbit_id"]),
                                                ("visit_detector", IMAGES_PER_OBJECT, ["(visit_id, detector)"])):
        shard_sizes = {int(path.stem): path.stat().st_size for path in cluster_directory.rglob(f"indexed.{table}/index/*.parquet")}
        for position, name in enumerate(index_names):
            byte_count = sum(size for shard, size in shard_sizes.items() if shard * len(index_names) // len(shard_sizes) == position)
            cells.append(f"{name} {byte_count / (object_count * rows_per_object):.1f}")
    return ", ".join(cells)
