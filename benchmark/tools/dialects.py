"""Spells the benchmark's ADQL for other engines. It covers the templates' constructs, not all of ADQL."""

import math
import re
from dataclasses import dataclass

# The object table gets the nested HEALPix index at this order as a column, because none of them has the function.
HEALPIX_ORDER = 12
# The side of a neighbor join's grid cells, in join radii.
CELL_RADII = 8
NUMBER = r"(-?[\d.]+)"
POSITION = r"([\w.]+), ([\w.]+)"
HAVERSINE = ("pow(sin(radians(dec2 - dec1) / 2), 2)"
             " + cos(radians(dec1)) * cos(radians(dec2)) * pow(sin(radians(ra2 - ra1) / 2), 2)")
# Without an exponent, DuckDB and Trino read a literal as DECIMAL.
DOUBLE_LITERALS = (r"(?<![\w.])(\d+\.\d+)(?![\de])", r"\1e0")


@dataclass(frozen=True)
class Dialect:
    """The spellings that differ between engines. Each is a format string or a replacement pattern."""

    setup: tuple[str, ...]
    expand_range: str
    to_integer: str
    all_object_columns: str
    replacements: tuple[tuple[str, str], ...]
    maximum_range_length: int = 1 << 20


DUCKDB = Dialect(
    setup=(
        "SET GLOBAL integer_division = true",
        "SET GLOBAL ieee_floating_point_ops = false",
        "CREATE OR REPLACE MACRO null_log10(x) AS CASE WHEN x > 0 THEN log10(x) END",
        "CREATE OR REPLACE MACRO and_bits(x, y) AS x & y",
        "CREATE OR REPLACE MACRO shift_right(x, y) AS x >> y",
        f"CREATE OR REPLACE MACRO separation(ra1, dec1, ra2, dec2) AS degrees(2 * asin(sqrt(least(1, {HAVERSINE}))))",
    ),
    expand_range="SELECT *, unnest(range({first}, {last} + 1)) AS {name} FROM {source}",
    to_integer="floor({})::BIGINT",
    all_object_columns="SELECT * EXCLUDE (healpix) FROM object",
    replacements=(DOUBLE_LITERALS,),
)

CLICKHOUSE_AGGREGATES = {
    "REGR_COUNT": "count(x + y)",
    "REGR_SLOPE": "simpleLinearRegression(x, y).1",
    "REGR_INTERCEPT": "simpleLinearRegression(x, y).2",
    "REGR_R2": "pow(corr(x, y), 2)",
    "ARG_MIN": "argMin(y, x)",
    "ARG_MAX": "argMax(y, x)",
}

CLICKHOUSE = Dialect(
    setup=(
        "CREATE OR REPLACE FUNCTION null_log10 AS (x) -> if(x > 0, log10(x), NULL)",
        "CREATE OR REPLACE FUNCTION and_bits AS (x, y) -> bitAnd(x, y)",
        "CREATE OR REPLACE FUNCTION shift_right AS (x, y) -> bitShiftRight(x, y)",
        *(f"CREATE OR REPLACE FUNCTION {name} AS (y, x) -> {body}" for name, body in CLICKHOUSE_AGGREGATES.items()),
        f"CREATE OR REPLACE FUNCTION separation AS (ra1, dec1, ra2, dec2) -> degrees(2 * asin(sqrt(least(1, {HAVERSINE}))))",
    ),
    expand_range="SELECT *, arrayJoin(range({first}, {last} + 1)) AS {name} FROM {source}",
    to_integer="toInt64(floor({}))",
    all_object_columns="SELECT * EXCEPT (healpix) FROM object",
    replacements=(
        (r"\b(LAG|LEAD)\(([\w.]+)", r"\1(toNullable(\2)"),
        (r"MEDIAN\(", "quantileExactInclusive(0.5)("),
        (r"PERCENTILE_CONT\(([\d.]+)\) WITHIN GROUP \(ORDER BY ", r"quantileExactInclusive(\1)("),
    ),
)

# Trino declares its functions with each query. It has no exact percentiles, so it is allowed approximate ones.
TRINO = Dialect(
    setup=(
        "FUNCTION null_log10(x DOUBLE) RETURNS DOUBLE RETURN IF(x > 0, log10(x))",
        f"FUNCTION separation(ra1 DOUBLE, dec1 DOUBLE, ra2 DOUBLE, dec2 DOUBLE) RETURNS DOUBLE"
        f" RETURN degrees(2 * asin(sqrt(least(1, {HAVERSINE}))))",
    ),
    expand_range="SELECT * FROM {source} CROSS JOIN UNNEST(sequence({first}, {last})) AS expansion({name})",
    to_integer="CAST(floor({}) AS BIGINT)",
    all_object_columns="SELECT * FROM object_without_healpix",
    replacements=(
        (r"MEDIAN\((\w+)\)", r"approx_percentile(\1, 0.5)"),
        (r"PERCENTILE_CONT\(([\d.]+)\) WITHIN GROUP \(ORDER BY ([^)]*)\)", r"approx_percentile(\2, \1)"),
        (r"and_bits\(", "bitwise_and("),
        (r"shift_right\(", "bitwise_right_shift("),
        DOUBLE_LITERALS,
    ),
    maximum_range_length=10_000,
)


def translate_query(adql: str, dialect: Dialect) -> str:
    sql = re.sub(r"^SELECT TOP (\d+) (.*)$", r"SELECT \2 LIMIT \1", adql).replace("'ICRS', ", "")
    sql = sql.replace("SELECT * FROM object", dialect.all_object_columns)
    sql = re.sub(rf"object AS a JOIN object AS b ON (DISTANCE\([^)]*\) < {NUMBER})",
                 lambda match: spell_zone_join(float(match[2]), dialect) + " AND " + match[1], sql)
    sql = re.sub(rf"1 = CONTAINS\(POINT\({POSITION}\), CIRCLE\({NUMBER}, {NUMBER}, {NUMBER}\)\)",
                 r"DISTANCE(\1, \2, \3, \4) <= \5", sql)
    sql = re.sub(rf"1 = CONTAINS\(POINT\({POSITION}\), POLYGON\(([^)]*)\)\)",
                 lambda match: spell_convex_polygon(match[1], match[2], [float(x) for x in match[3].split(",")]), sql)
    sql = re.sub(r"ivo_healpix_index\((\d+), (\w+\.)?ra, [\w.]+\)",
                 lambda match: f"shift_right({match[2] or ''}healpix, {2 * (HEALPIX_ORDER - int(match[1]))})", sql)
    sql = sql.replace("LOG10(", "null_log10(").replace("BIT_AND(", "and_bits(").replace("DISTANCE(", "separation(")
    for pattern, replacement in dialect.replacements:
        sql = re.sub(pattern, replacement, sql)
    return sql


def spell_zone_join(radius: float, dialect: Dialect) -> str:
    """Return an equi-join on a grid: each row of a is in one cell, and each row of b in every cell its circle touches."""
    column_count = min(int(360 / (CELL_RADII * radius)), dialect.maximum_range_length)
    scale, reach = repr(column_count / 360), f"{radius * 1.001:.12f}"
    to_integer = dialect.to_integer.format
    half_width = (f"CASE WHEN abs(dec) + {reach} >= 90 THEN 180"
                  f" ELSE degrees(asin(least(1, sin(radians({reach})) / cos(radians(dec))))) END")
    zones = dialect.expand_range.format(
        source=f"(SELECT *, {half_width} AS half_width FROM object) AS widths", name="grid_zone",
        first=to_integer(f"(dec + 91 - {reach}) * {scale}"), last=to_integer(f"(dec + 91 + {reach}) * {scale}"))
    first_column = to_integer(f"(ra + 360 - half_width) * {scale}")
    last_column = to_integer(f"(ra + 360 + half_width) * {scale}")
    cells = dialect.expand_range.format(source=f"({zones}) AS zones", name="grid_column", first=first_column,
                                        last=f"least({last_column}, {first_column} + {column_count - 1})")
    own_zone, own_column = to_integer(f"(dec + 91) * {scale}"), to_integer(f"(ra + 360) * {scale}")
    return (f"(SELECT *, {own_zone} * {column_count} + {own_column} % {column_count} AS grid_cell FROM object) AS a JOIN"
            f" (SELECT *, grid_zone * {column_count} + grid_column % {column_count} AS grid_cell FROM ({cells}) AS cells) AS b"
            " ON a.grid_cell = b.grid_cell")


def spell_convex_polygon(ra: str, dec: str, coordinates: list[float]) -> str:
    """Return one half-space test for each edge."""
    vertices = [to_unit_vector(*coordinates[index:index + 2]) for index in range(0, len(coordinates), 2)]
    axes = (f"cos(radians({dec})) * cos(radians({ra}))", f"cos(radians({dec})) * sin(radians({ra}))", f"sin(radians({dec}))")
    tests = []
    for index, start in enumerate(vertices):
        end, inner = vertices[index - 1], vertices[index - 2]
        edge = [e - s for s, e in zip(start, end)]
        normal = [start[axis - 2] * edge[axis - 1] - start[axis - 1] * edge[axis - 2] for axis in range(3)]
        sign = math.copysign(1, sum(n * v for n, v in zip(normal, inner)))
        tests.append(" + ".join(f"({sign * n:.17e}) * {axis}" for n, axis in zip(normal, axes)) + " >= 0")
    return "(" + " AND ".join(tests) + ")"


def to_unit_vector(ra: float, dec: float) -> tuple[float, float, float]:
    ra, dec = math.radians(ra), math.radians(dec)
    return math.cos(dec) * math.cos(ra), math.cos(dec) * math.sin(ra), math.sin(dec)


def spell_healpix_column(source: str) -> str:
    """Return DuckDB's query for the rows of source and their nested HEALPix index (Gorski et al. 2005, section 4)."""
    side = 1 << HEALPIX_ORDER
    interleaved = " + ".join(f"((h_x >> {bit} & 1) << {2 * bit}) + ((h_y >> {bit} & 1) << {2 * bit + 1})"
                             for bit in range(HEALPIX_ORDER))
    return f"""
        SELECT COLUMNS(name -> name NOT LIKE 'h\\_%' ESCAPE '\\'), (h_face * {side * side} + {interleaved})::INTEGER AS healpix
        FROM (SELECT *, sin(radians(dec)) AS h_z, ra / 90 AS h_t, abs(h_z) <= 2e0 / 3 AS h_belt,
            floor({side} * (0.5e0 + h_t - 0.75e0 * h_z))::BIGINT AS h_up,
            floor({side} * (0.5e0 + h_t + 0.75e0 * h_z))::BIGINT AS h_down,
            {side} * cos(radians(dec)) * sqrt(3 / (1 + abs(h_z))) AS h_ring,
            least({side - 1}, floor((h_t - floor(h_t)) * h_ring)::BIGINT) AS h_east,
            least({side - 1}, floor((1 - h_t + floor(h_t)) * h_ring)::BIGINT) AS h_west,
            CASE WHEN NOT h_belt THEN floor(h_t)::BIGINT + CASE WHEN h_z > 0 THEN 0 ELSE 8 END
                WHEN h_up // {side} = h_down // {side} THEN h_up // {side} % 4 + 4
                WHEN h_up < h_down THEN h_up // {side} % 4 ELSE h_down // {side} % 4 + 8 END AS h_face,
            CASE WHEN h_belt THEN h_down % {side} WHEN h_z > 0 THEN {side - 1} - h_west ELSE h_east END AS h_x,
            CASE WHEN h_belt THEN {side - 1} - h_up % {side} WHEN h_z > 0 THEN {side - 1} - h_east ELSE h_west END AS h_y
            FROM {source})"""
