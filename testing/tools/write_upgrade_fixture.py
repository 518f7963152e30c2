"""Writes the archive that UpgradeTest opens: the stored state of a small cluster, with its answers.

Usage: write_upgrade_fixture.py SKYSHARD PORT ARCHIVE, where SKYSHARD is bin/skyshard of a released checkout.
"""

import json
import subprocess
import sys
import tempfile
import time
import zipfile
from pathlib import Path

import duckdb
import requests

OBJECT_ROWS = """
SELECT i * 1000003 - 7 AS object_id, (CASE WHEN i < 1100 THEN 44.6 ELSE 200 END + i % 50 / 64)::DOUBLE AS ra,
    (i // 50 / 64 - 0.02)::DOUBLE AS dec, nullif(i % 3, 2)::BOOLEAN AS flag, nullif(i % 9 - 4, 0)::SMALLINT AS grade,
    (i * 7919 - 99)::INTEGER AS serial, (nullif(i % 700, 5) / 8)::REAL AS flux, 'é' || nullif(i % 400, 7) AS label,
    TIMESTAMP '2024-01-31' + INTERVAL (nullif(i, 11) * 1001) MILLISECOND AS observed,
    nullif(i - 600, 3)::DECIMAL(38, 0) * 100000000000000000000 AS total
FROM range(1200) AS t(i)"""
TABLES = {
    "object": OBJECT_ROWS.replace("44.6", "20"),
    "detection": """
SELECT i AS detection_id, nullif(i // 4, 1210) * 1000003 - 7 AS object_id, ['g', 'r', NULL][i % 3 + 1] AS band,
    (60000 + i % 37 / 4)::DOUBLE AS mjd, (nullif(i % 2000, 9) / 4)::REAL AS flux FROM range(4900) AS t(i)""",
    "star": f"SELECT 'J' || serial AS name, ra, dec FROM ({OBJECT_ROWS}) LIMIT 150",
    "filter": "SELECT * FROM (VALUES ('g', 480), ('r', 620)) AS t(band, wavelength)",
    "photoz": "SELECT nullif(i, 5) * 1000003 - 7 AS object_id, (i / 512)::DOUBLE AS z FROM range(1210) AS t(i)",
    # With over 32 columns, its files have a row copy.
    "wide": f"""
SELECT i AS wide_id, (20 + i / 64)::DOUBLE AS ra, 0.5::DOUBLE AS dec, [i, NULL, 0.5]::REAL[] AS spectrum,
    {", ".join(f"(i + {index} / 4)::REAL AS flux_{index}" for index in range(40))} FROM range(300) AS t(i)""",
    "visit": "SELECT i AS visit_id, 'CIRCLE ICRS ' || (20 + i) || ' 0 0.3' AS outline FROM range(20) AS t(i)",
}
TABLES |= {
    "old_object": f"SELECT * FROM ({TABLES['object']}) WHERE serial % 10 <> 3",
    "new_object": f"SELECT * FROM ({TABLES['object']}) WHERE serial % 10 = 3",
    "old_detection": f"SELECT * FROM ({TABLES['detection']}) WHERE mjd < 60008",
    "new_detection": f"SELECT * FROM ({TABLES['detection']}) WHERE mjd >= 60008",
}
RELEASE_MANIFESTS = [
    """
release: dr0
tables:
  - {name: object, kind: partitioned, files: [old_object.parquet], id_column: object_id, ra_column: ra, dec_column: dec,
     indexes: [label, [grade, serial]]}
  - {name: detection, kind: child, files: [old_detection.parquet], parent: object, parent_id_column: object_id,
     id_column: detection_id, order_by: [band, mjd],
     columns: [{name: flux, unit: nJy, ucd: phot.flux, description: PSF flux}]}
  - {name: star, kind: partitioned, files: [star.parquet], id_column: name, ra_column: ra, dec_column: dec}
  - {name: wide, kind: partitioned, files: [wide.parquet], id_column: wide_id, ra_column: ra, dec_column: dec}
  - {name: filters, kind: replicated, files: [filter.parquet]}
  - {name: visit, kind: replicated, files: [visit.parquet], indexes: [visit_id],
     columns: [{name: outline, type: REGION}]}
""",
    """
release: dr1
base: dr0
tables:
  - {name: object, mode: append, files: [new_object.parquet]}
  - {name: detection, mode: append, files: [new_detection.parquet]}
""",
]
CATALOG_MANIFESTS = [
    """
catalog: gaia
tables: [{name: source, kind: partitioned, files: [star.parquet], id_column: name, ra_column: ra, dec_column: dec}]
""",
    """
catalog: pz
tables: [{name: photoz, kind: child, files: [photoz.parquet], parent: dr1.object, parent_id_column: object_id}]
""",
]
# Workers read mydb.large, which has over 100,000 rows, and a coordinator reads the others.
TABLE_CHANGES = [
    "CREATE TABLE mydb.small AS SELECT * FROM object WHERE grade > 0",
    "CREATE TABLE mydb.large AS SELECT a.grade, b.flag FROM object a JOIN object b ON b.serial < 700000",
    "CREATE TABLE mydb.replaced AS SELECT name FROM star",
    "DROP TABLE mydb.replaced",
    "CREATE TABLE mydb.replaced AS SELECT detection_id, flux FROM detection WHERE detection_id < 50",
    "CREATE TABLE mydb.dropped AS SELECT name FROM star",
    "DROP TABLE mydb.dropped",
    "CREATE TABLE mydb.typed AS SELECT wide_id, spectrum, outline FROM wide JOIN visit ON visit_id = wide_id",
]
ALL_OBJECTS = "SELECT * FROM object ORDER BY object_id"
QUERIES = [
    ALL_OBJECTS,
    "SELECT * FROM detection ORDER BY detection_id",
    "SELECT * FROM star ORDER BY name",
    "SELECT * FROM filters ORDER BY band",
    "SELECT * FROM object WHERE object_id IN (-7, 1099003290, 1199003590, 5) ORDER BY object_id",
    "SELECT * FROM detection WHERE object_id IN (1099003290, 1205003608) ORDER BY detection_id",
    "SELECT * FROM star WHERE name = 'J7820'",
    "SELECT grade, COUNT(*), SUM(d.flux) FROM object o JOIN detection d USING (object_id) GROUP BY 1 ORDER BY 1",
    "SELECT COUNT(*) FROM star a JOIN star b ON DISTANCE(a.ra, a.dec, b.ra, b.dec) < 0.016",
    "SELECT column_name, unit, ucd, description FROM TAP_SCHEMA.columns WHERE unit = 'nJy' ORDER BY table_name",
    "SELECT * FROM gaia.source ORDER BY name",
    "SELECT COUNT(*) FROM object o JOIN gaia.source s ON DISTANCE(o.ra, o.dec, s.ra, s.dec) < 0.016",
    "SELECT p.*, o.serial FROM pz.photoz p LEFT JOIN dr1.object o USING (object_id) ORDER BY z",
    "SELECT * FROM mydb.small ORDER BY object_id",
    "SELECT grade, flag, COUNT(*) FROM mydb.large GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT * FROM mydb.replaced ORDER BY detection_id",
    "SELECT * FROM mydb.typed ORDER BY wide_id",
    "SELECT COUNT(*), SUM(detection_id) FROM dr0.detection",
    "SELECT object_id FROM object WHERE label = 'é17' ORDER BY object_id",
    "SELECT object_id FROM object WHERE grade = -2 AND serial = 15739",
    "SELECT * FROM detection WHERE detection_id IN (3, 36, 4899) ORDER BY detection_id",
    "SELECT * FROM wide WHERE wide_id = 77",
    "SELECT * FROM wide ORDER BY wide_id",
    "SELECT visit_id, COUNT(*) FROM wide JOIN visit ON CONTAINS(POINT(ra, 0), outline) = 1 GROUP BY 1 ORDER BY 1",
    "SELECT table_name FROM TAP_SCHEMA.tables ORDER BY 1",
]
UPLOAD_QUERY = "SELECT o.* FROM object o JOIN TAP_UPLOAD.ids u ON o.object_id = u.id ORDER BY object_id"
AGGREGATE_QUERY = "SELECT band, COUNT(*), AVG(flux), VAR_POP(mjd) FROM detection GROUP BY band ORDER BY band"
TABLE_QUERY = "SELECT COUNT(*), SUM(s.serial) FROM mydb.small s JOIN detection d USING (object_id)"
LONG_QUERY = f"SELECT COUNT(*) FROM detection WHERE detection_id IN ({', '.join(map(str, range(0, 60000, 3)))})"
# The jobs must not expire while the archive is in use.
RETENTION = "job.retention=36500d"


class Cluster:
    def __init__(self, executable: str, port: str, directory: Path) -> None:
        self.executable = executable
        self.port = port
        self.directory = str(directory)
        self.url = f"http://127.0.0.1:{port}"

    def run_command(self, *arguments: str) -> str:
        return subprocess.run([self.executable, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout

    def start_nodes(self) -> None:
        sizes = "--metadata 1 --coordinators 1 --workers 2 --worker-cores 2 --worker-memory 1g --coordinator-memory 1g"
        settings = ["--set", RETENTION, "--set", "query.unavailable_grace=1h"]
        self.run_command("cluster", "start", "--dir", self.directory, "--port", self.port, *sizes.split(), *settings)

    def fetch_answer(self, sql: str) -> str:
        return self.run_command("query", "--url", self.url, sql)

    def create_job(self, sql: str, phase: str | None) -> str:
        parameters = {"LANG": "ADQL", "QUERY": sql, "FORMAT": "csv"}
        upload = {}
        if "TAP_UPLOAD" in sql:
            parameters["UPLOAD"] = "ids,param:ids"
            upload["ids"] = ("ids.csv", "id\n-7\n999996\n3\n")
        response = requests.post(f"{self.url}/tap/async", parameters, files=upload, timeout=60)
        response.raise_for_status()
        if phase:
            requests.post(f"{response.url}/phase", {"PHASE": phase}, timeout=60).raise_for_status()
        return response.url.rsplit("/", 1)[1]

    def fetch_result(self, job_id: str) -> str:
        return self.run_command("job", "result", "--url", self.url, job_id)

    def get_phase(self, job_id: str) -> str:
        return requests.get(f"{self.url}/tap/async/{job_id}/phase", timeout=60).text


def create_jobs(cluster: Cluster) -> list[dict[str, str]]:
    """Leaves jobs in every phase, and the workers stopped. Returns each job's ID, phase and final result."""
    completed = [cluster.create_job(sql, "RUN") for sql in (ALL_OBJECTS, UPLOAD_QUERY, LONG_QUERY)]
    results = {job_id: cluster.fetch_result(job_id) for job_id in completed}
    results[cluster.create_job(UPLOAD_QUERY, None)] = results[completed[1]]
    results[cluster.create_job("SELECT absent FROM object", "RUN")] = ""
    results[cluster.create_job(ALL_OBJECTS, "ABORT")] = ""
    phases = {job_id: cluster.get_phase(job_id) for job_id in results}
    # Without workers, the first stays EXECUTING, and the second, whose upload is unreadable, stays QUEUED.
    unfinished = {
        cluster.create_job(AGGREGATE_QUERY, None): cluster.fetch_answer(AGGREGATE_QUERY),
        cluster.create_job(UPLOAD_QUERY, None): results[completed[1]],
        cluster.create_job(TABLE_QUERY, None): cluster.fetch_answer(TABLE_QUERY),
    }
    cluster.run_command("cluster", "stop", "--dir", cluster.directory, "--node", "worker-0", "--node", "worker-1")
    for job_id in unfinished:
        requests.post(f"{cluster.url}/tap/async/{job_id}/phase", {"PHASE": "RUN"}, timeout=60).raise_for_status()
        time.sleep(2)
        phases[job_id] = cluster.get_phase(job_id)
    return [{"id": key, "phase": phases[key], "result": csv} for key, csv in (results | unfinished).items()]


def write_archive(executable: str, port: str, archive_path: str, directory: Path) -> None:
    for name, sql in TABLES.items():
        duckdb.sql(sql).write_parquet(str(directory / f"{name}.parquet"))
    manifest = directory / "release.yaml"
    cluster = Cluster(executable, port, directory / "cluster")
    cluster.start_nodes()
    try:
        for text in RELEASE_MANIFESTS + CATALOG_MANIFESTS:
            manifest.write_text(text)
            options = [] if "base:" in text else ["--grid-order=0"]
            cluster.run_command("release", "load", str(manifest), "--url", cluster.url, *options, "--publish")
        for sql in TABLE_CHANGES:
            cluster.fetch_answer(sql)
        expected = {"queries": {sql: cluster.fetch_answer(sql) for sql in QUERIES}, "jobs": create_jobs(cluster)}
        cluster.run_command("metadata", "backup", "--dir", cluster.directory, str(directory / "metadata.backup"))
    finally:
        cluster.run_command("cluster", "stop", "--dir", cluster.directory)
    with zipfile.ZipFile(archive_path, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("expected.json", json.dumps(expected, indent=1))
        archive.write(directory / "metadata.backup", "metadata.backup")
        for path in sorted(Path(cluster.directory).glob("data/**/*")):
            if path.is_file() and path.name != "queries.log":
                archive.write(path, path.relative_to(cluster.directory))
        archive.write(Path(cluster.directory, "cluster.json"), "cluster.json")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], sys.argv[2], sys.argv[3], Path(temporary_directory))
