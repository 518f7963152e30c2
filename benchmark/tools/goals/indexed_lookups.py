"""Open-loop lookups in the catalog `indexed`, and their verification by DuckDB on its input files."""

import csv
import json
import math
import random
import sys
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import duckdb

from goals.indexed_catalog import HALF_WIDTH_DEGREES, MAXIMUM_SINE_OF_DEC, SOURCES_PER_OBJECT, SOURCES_PER_ORBIT
from goals.peak_cluster import PeakCluster
from goals.tap_jobs import open_query
from run_files import Record, quote_text

LOOKUPS_PER_SECOND = 200
MAX_PENDING_COUNT = 256


class Parameters(NamedTuple):
    source_id: int
    orbit_id: int
    dia_object_id: int
    ra: float
    dec: float


class LookupClass(NamedTuple):
    """reference_sql answers all rows of the table `parameters` at once, with `lookup_index` as its first column."""

    template: str
    reference_sql: str


class Lookup(NamedTuple):
    class_name: str
    parameters: Parameters
    latency_millis: float
    rows: list[tuple[float, ...]]


LOOKUP_CLASSES = {
    "unique_key": LookupClass(
        "SELECT source_id, dia_object_id, flux FROM indexed.dia_source WHERE source_id = {source_id}",
        "SELECT lookup_index, source_id, s.dia_object_id, flux FROM parameters JOIN dia_source AS s USING (source_id)"),
    "repeated_key": LookupClass(
        "SELECT source_id, dia_object_id, flux FROM indexed.dia_source WHERE orbit_id = {orbit_id}",
        "SELECT lookup_index, s.source_id, s.dia_object_id, flux FROM parameters JOIN dia_source AS s USING (orbit_id)"),
    "replicated_join": LookupClass(
        """SELECT s.source_id, s.flux, v.seeing, v.zero_point FROM indexed.dia_source AS s
           JOIN indexed.visit_detector AS v ON v.visit_id = s.visit_id AND v.detector = s.detector
           WHERE s.dia_object_id = {dia_object_id}""",
        """SELECT lookup_index, s.source_id, flux, seeing, zero_point
           FROM parameters JOIN dia_source AS s USING (dia_object_id) JOIN visit_detector USING (visit_id, detector)"""),
    # A footprint is bounded by two meridians, and by two great circles on which tan(dec) is proportional to cos(ra - i.ra).
    "footprint": LookupClass(
        "SELECT image_id, ra, dec FROM indexed.image WHERE CONTAINS(POINT('ICRS', {ra:.7f}, {dec:.7f}), s_region) = 1",
        f"""SELECT lookup_index, image_id, i.ra, i.dec
            FROM (SELECT *, floor(dec / {HALF_WIDTH_DEGREES}) + unnest(range(-2, 3)) AS zone FROM parameters) AS p
            JOIN (SELECT *, cos(radians({HALF_WIDTH_DEGREES} / cos(radians(dec)))) AS edge_cosine FROM image) AS i
              ON zone = floor(i.dec / {HALF_WIDTH_DEGREES})
            WHERE cos(radians(p.ra - i.ra)) >= edge_cosine
              AND abs(degrees(atan(tan(radians(p.dec)) * edge_cosine / cos(radians(p.ra - i.ra)))) - i.dec) <= {HALF_WIDTH_DEGREES}"""),
}


def draw_parameters(generator: random.Random, object_count: int) -> Parameters:
    source_id = generator.randrange(object_count * SOURCES_PER_OBJECT)
    dec = math.degrees(math.asin(generator.uniform(-MAXIMUM_SINE_OF_DEC, MAXIMUM_SINE_OF_DEC)))
    return Parameters(source_id, source_id // SOURCES_PER_ORBIT, generator.randrange(object_count),
                      round(generator.uniform(0, 360), 7), round(dec, 7))


def send_lookup(url: str, class_name: str, parameters: Parameters, scheduled_time: float) -> Lookup:
    with open_query(url, LOOKUP_CLASSES[class_name].template.format(**parameters._asdict()), "csv") as response:
        lines = response.read().decode().splitlines()
    latency_millis = (time.monotonic() - scheduled_time) * 1000
    return Lookup(class_name, parameters, latency_millis, [tuple(map(float, row)) for row in csv.reader(lines[1:])])


def send_lookups(cluster: PeakCluster, run: Future[Record]) -> list[Lookup]:
    """Send lookups with uniform keys as a Poisson process until the scans of the run end. A failed lookup raises its error."""
    generator = random.Random(cluster.seed)
    futures = []
    scheduled_time = time.monotonic()
    with ThreadPoolExecutor(MAX_PENDING_COUNT) as executor:
        while not cluster.has_finished_scans(run):
            scheduled_time += generator.expovariate(LOOKUPS_PER_SECOND)
            time.sleep(max(0, scheduled_time - time.monotonic()))
            futures.append(executor.submit(send_lookup, generator.choice(cluster.urls), generator.choice(list(LOOKUP_CLASSES)),
                                           draw_parameters(generator, cluster.arguments.objects), scheduled_time))
    return [future.result() for future in futures]


def describe_lookups(lookups: list[Lookup]) -> str:
    cells = []
    for class_name in LOOKUP_CLASSES:
        millis = sorted(lookup.latency_millis for lookup in lookups if lookup.class_name == class_name)
        cells.append(f"{class_name} " + "/".join(f"{millis[math.ceil(len(millis) * quantile) - 1]:.0f}" for quantile in (0.5, 0.99)))
    return f"{len(lookups)} lookups of {sum(len(lookup.rows) for lookup in lookups)} rows, ms p50/p99: {', '.join(cells)}"


def verify_lookups(lookups: list[Lookup], input_directory: Path) -> None:
    """Compare every answer exactly. A wrong answer ends this process."""
    expected_rows: defaultdict[int, list[tuple[float, ...]]] = defaultdict(list)
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        for table in ("dia_source", "visit_detector", "image"):
            connection.execute(f"CREATE VIEW {table} AS FROM {quote_text(input_directory / table / '*.parquet')}")
        for class_name, lookup_class in LOOKUP_CLASSES.items():
            parameters = [{"lookup_index": index, **lookup.parameters._asdict()}
                          for index, lookup in enumerate(lookups) if lookup.class_name == class_name]
            connection.execute("""
                CREATE OR REPLACE TABLE parameters AS SELECT unnest(?::JSON::STRUCT(lookup_index BIGINT, source_id BIGINT, orbit_id BIGINT,
                    dia_object_id BIGINT, ra DOUBLE, "dec" DOUBLE)[], recursive := true)""", [json.dumps(parameters)])
            for row in connection.execute(lookup_class.reference_sql).fetchall():
                expected_rows[row[0]].append(row[1:])
    for index, lookup in enumerate(lookups):
        if sorted(lookup.rows) != sorted(expected_rows[index]):
            sys.exit(f"WRONG {lookup}, expected {expected_rows[index]}")
