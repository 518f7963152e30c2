"""Seeded random tables with every column type, NULLs and special values."""

from dataclasses import dataclass
from datetime import datetime, timedelta

import numpy as np

INTEGER_TYPES = ["int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64"]
FLOAT_TYPES = ["float16", "float32", "float64"]
STRINGS = {
    "word": ["M31", "Barnard's", "g", "J0042+4116"],
    "ascii": ["NGC 224", 'a "b"', "a,b", "a;b", "<&>", "#1", "007", "1e5", "back\\slash", "=1+1"],
    "unicode": ["Gämma", "α Cen", "星"],
    "unicode_emoji": ["🌟", "a🔭"],
    "multiline": ["a\nb", "a\tb", "a|b", "x"],
}
ARRAY_TYPES = ["bool", *INTEGER_TYPES, *FLOAT_TYPES, "word"]
SCALAR_TYPES = ["bool", *INTEGER_TYPES, *FLOAT_TYPES, *STRINGS, "timestamp"]
FIXED_LENGTH = 3


@dataclass
class Column:
    """`shape` is scalar, fixed or variable. A NULL value or array element is None."""

    name: str
    type: str
    shape: str
    is_nullable: bool
    values: list


def create_value(random, value_type, is_nullable):
    if is_nullable and random.random() < 0.25:
        return None
    if value_type == "bool":
        return random.random() < 0.5
    if value_type in INTEGER_TYPES:
        limits = np.iinfo(value_type)
        # FITS and VOTable reserve one value of a nullable column for NULL; the writers use the minimum.
        minimum = int(limits.min) + is_nullable
        return random.choice([minimum, int(limits.max), 1, random.randint(minimum, int(limits.max))])
    if value_type in FLOAT_TYPES:
        limits = np.finfo(value_type)
        special = [limits.min, limits.max, limits.smallest_subnormal, 0.0, -0.0, np.inf, -np.inf, np.nan]
        value = random.choice(special) if random.random() < 0.4 else random.gauss(0, 100)
        return float(np.dtype(value_type).type(value))
    if value_type == "timestamp":
        unit = random.choice([timedelta(days=1), timedelta(seconds=1), timedelta(microseconds=1)])
        return datetime(1972, 1, 1) + unit * random.randrange(timedelta(days=18000) // unit)
    return random.choice(STRINGS[value_type])


def create_column(random, value_type, shape, is_nullable, row_count):
    def create_cell():
        if shape == "scalar":
            return create_value(random, value_type, is_nullable)
        length = FIXED_LENGTH if shape == "fixed" else random.randrange(4)
        return [create_value(random, value_type, is_nullable) for _ in range(length)]

    name = f"{value_type}_{shape}{'_nullable' * is_nullable}"
    return Column(name, value_type, shape, is_nullable, [create_cell() for _ in range(row_count)])


def create_table(random, row_count):
    """Returns the columns in random order; `row_id`, `ra` and `dec` are among them."""
    columns = [
        Column("row_id", "int64", "scalar", False, list(range(row_count))),
        Column("ra", "float64", "scalar", False, [random.uniform(0, 360) for _ in range(row_count)]),
        Column("dec", "float64", "scalar", False, [random.uniform(-90, 90) for _ in range(row_count)]),
    ]
    for shape, types in [("scalar", SCALAR_TYPES), ("fixed", ARRAY_TYPES), ("variable", ARRAY_TYPES)]:
        for value_type in types:
            columns += [create_column(random, value_type, shape, flag, row_count) for flag in (False, True)]
    random.shuffle(columns)
    return columns
