"""Prints the processor time of each function for one detection, in a running cluster and in DuckDB on the same rows."""

import argparse
import re
import shutil
import tempfile
import time
import urllib.parse
import urllib.request
from typing import IO

import duckdb

COLUMNS = "detection_id, object_id, visit_id, band, mjd, ra, dec, psf_flux, psf_flux_err, x, flags"
TIME = "{MJD_TO_TIMESTAMP(mjd)@make_timestamp(((mjd - 40587) * 86400e6)::BIGINT)}"
TEXT = "CAST(detection_id AS VARCHAR)"
UNIT = "(dec / 91)"

# {a@b} is a for Skyshard and b for DuckDB.
SCALARS = [
    *(f"{name}({UNIT})" for name in "ABS SIGN FLOOR CEILING EXP ASINH SIN COS TAN COT ASIN ACOS ATAN DEGREES".split()),
    *(f"{name}(mjd)" for name in "SQRT LN LOG2 LOG10 ROUND ISFINITE".split()),
    *(f"{name}(mjd, {UNIT})" for name in "POWER ATAN2 GREATEST COALESCE NULLIF".split()),
    "dec", "mjd", "detection_id", "CAST(mjd > ra AS INTEGER)", "CAST(visit_id AS REAL)",
    "ROUND(mjd, 2)", "{TRUNCATE@TRUNC}(mjd, 2)", "{MOD@FMOD}(mjd, 0.7)", "MOD(detection_id, visit_id + 1)",
    "detection_id {/@//} (visit_id + 1)", "GREATEST(detection_id, object_id)", "ROUND(detection_id, -2)",
    "detection_id & visit_id", "detection_id >> (flags & 7)", "CAST(mjd AS BIGINT)", "CAST(mjd AS REAL)",
    "{WIDTH_BUCKET(ra, 0, 360, 50)@FLOOR(ra / 360 * 50)}", "{RAND@RANDOM}()",
    "CAST(detection_id AS DECIMAL(38, 0)) * visit_id", "CAST(detection_id AS DECIMAL(38, 0)) + visit_id",
    *(f"{name}({TIME})" for name in "YEAR MONTH DAY HOUR".split()),
    *(f"DATE_PART('{name}', {TIME})" for name in "week doy dow epoch".split()),
    *(f"DATE_TRUNC('{name}', {TIME})" for name in "year month week day hour".split()),
    *(f"DATE_DIFF('{name}', TIMESTAMP '2020-01-01 00:00:00', {TIME})" for name in "month day".split()),
    TIME, f"{TIME} + INTERVAL '1' MONTH", f"LENGTH(CAST({TIME} AS VARCHAR))",
    f"CAST(CAST({TIME} AS VARCHAR) AS TIMESTAMP)",
    f"LENGTH({TEXT})", "LENGTH(CAST(mjd AS VARCHAR))", "LENGTH(CAST(psf_flux AS VARCHAR))",
    f"CAST({TEXT} || '' AS DOUBLE)", f"CAST(SUBSTRING({TEXT}, 2, 9) AS BIGINT)",
    *(f"LENGTH({name}({TEXT}))" for name in "LOWER UPPER TRIM".split()),
    f"LENGTH(SUBSTRING({TEXT}, 3, 4))", f"LENGTH(RIGHT({TEXT}, 4))", f"LENGTH({TEXT} || band)",
    f"LENGTH(REPLACE({TEXT}, '12', 'x'))", f"STRPOS({TEXT}, '12')", f"{TEXT} LIKE '%1_2%'", f"{TEXT} ILIKE '%12%'",
    f"{{REGEXP_LIKE@REGEXP_MATCHES}}({TEXT}, '1[2-5]+7')", f"{TEXT} < '5'",
    "{DISTANCE(ra, dec, 10, 20)@2 * ASIN(SQRT(POW(SIN(RADIANS(dec - 20) / 2), 2)"
    " + COS(RADIANS(dec)) * 0.9 * POW(SIN(RADIANS(ra - 10) / 2), 2)))}",
    "{GALACTIC_LATITUDE(ra, dec)@ASIN(SIN(RADIANS(dec)) * 0.4 + COS(RADIANS(dec)) * 0.5 * COS(RADIANS(ra - 192)))}",
    "{ARRAY_SUM(ARRAY[ra, dec, mjd])@LIST_SUM([ra, dec, mjd])}", "{ARRAY_MAX(ARRAY[ra, dec, mjd])@LIST_MAX([ra, dec, mjd])}",
]  # fmt: skip
AGGREGATES = [
    *(f"{name}(psf_flux)" for name in "SUM AVG MAX STDDEV SKEWNESS KURTOSIS MEDIAN MAD MODE ANY_VALUE".split()),
    *(f"{name}(psf_flux, mjd)" for name in "CORR COVAR_POP REGR_SLOPE ARG_MAX".split()),
    "{INVERSE_VARIANCE_AVG(psf_flux, psf_flux_err)@WEIGHTED_AVG(psf_flux, 1 / psf_flux_err / psf_flux_err)}",
    "SUM(detection_id)", "BIT_OR(flags)", "BOOL_OR(flags > 0)", "COUNT(DISTINCT visit_id)", "MAX(band)", "MODE(band)",
    "PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY mjd)",
]  # fmt: skip


def open_query(url: str, query: str, result_format: str) -> IO[bytes]:
    body = urllib.parse.urlencode({"QUERY": query, "FORMAT": result_format, "MAXREC": 10**9}).encode()
    response: IO[bytes] = urllib.request.urlopen(f"{url}/tap/sync", body)
    return response


def time_skyshard(url: str, query: str) -> float:
    with open_query(url, "EXPLAIN ANALYZE " + re.sub(r"\{(.*?)@.*?\}", r"\1", query), "csv") as response:
        return float(re.findall(r"processor_nanos: (\d+)", response.read().decode())[0])


def time_duckdb(database: duckdb.DuckDBPyConnection, query: str) -> float:
    start_nanos = time.process_time_ns()
    database.execute(re.sub(r"\{.*?@(.*?)\}", r"\1", query)).fetchall()
    return time.process_time_ns() - start_nanos


def list_queries() -> dict[str, str]:
    queries = {value: f"SELECT MAX({value}) FROM detection" for value in SCALARS}
    for call in AGGREGATES:
        queries[f"{call} by band"] = f"SELECT {call} FROM detection GROUP BY band"
        queries[f"{call} by object"] = f"SELECT MAX(v) FROM (SELECT {call} AS v FROM detection GROUP BY object_id) AS a"
    return queries


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the coordinator, such as http://localhost:8080")
    parser.add_argument("--pattern", default="", help="a regular expression that selects functions")
    arguments = parser.parse_args()
    database = duckdb.connect(config={"threads": 2})
    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        with open_query(arguments.url, f"SELECT {COLUMNS} FROM detection", "parquet") as response:
            shutil.copyfileobj(response, file)
        file.flush()
        database.execute("CREATE TABLE detection AS FROM read_parquet(?)", [file.name])
    row_count = database.execute("SELECT COUNT(*) FROM detection").fetchall()[0][0]
    print(f"{row_count} rows; ns for each row in Skyshard (the faster of two runs) and DuckDB, and their ratio")
    for name, query in list_queries().items():
        if re.search(arguments.pattern, name):
            try:
                nanos = min(time_skyshard(arguments.url, query) for _ in range(2))
                reference_nanos = time_duckdb(database, query)
            except (OSError, duckdb.Error) as error:
                print(f"{name} failed: {error}")
                continue
            label = re.sub(r"\{(.*?)@.*?\}", r"\1", name)
            print(f"{nanos / row_count:7.1f} {reference_nanos / row_count:7.1f} {nanos / reference_nanos:5.1f}  {label}", flush=True)


if __name__ == "__main__":
    main()
