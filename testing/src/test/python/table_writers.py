"""Writes a random table with astropy, pandas, pyarrow and STILTS, in each format."""

import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from astropy.io.votable import from_table
from astropy.table import Column, MaskedColumn, QTable, Table
from astropy.time import Time
from astropy.utils.masked import Masked
from random_tables import FIXED_LENGTH, FLOAT_TYPES, INTEGER_TYPES, STRINGS


@dataclass
class Writer:
    """Patterns match the columns that the writer cannot represent, and those that it declares as text."""

    name: str
    write_file: Callable
    unsupported: str = "^$"
    declared_text: str = "^$"


def get_numpy_type(column):
    return "U12" if column.type in STRINGS else "datetime64[us]" if column.type == "timestamp" else column.type


def create_masked_array(column, values, shape):
    objects = np.array(values, dtype=object).reshape(shape)
    mask = np.equal(objects, None)
    objects[mask] = datetime(2000, 1, 1) if column.type == "timestamp" else 1
    return np.ma.array(objects.astype(get_numpy_type(column)), mask=mask)


def create_astropy_column(column):
    if column.shape == "variable":
        cells = np.empty(len(column.values), dtype=object)
        for row, values in enumerate(column.values):
            array = create_masked_array(column, values, -1)
            cells[row] = array if column.is_nullable else array.data
        return Column(cells)
    array = create_masked_array(column, column.values, (-1, FIXED_LENGTH) if column.shape == "fixed" else -1)
    if column.type == "timestamp":
        time = Time(array.data.astype(str), format="isot", precision=6)
        time[array.mask] = np.ma.masked
        time.info.serialize_method.update(fits="formatted_value", parquet="formatted_value")
        return time
    unit = "deg" if column.type in FLOAT_TYPES else None
    if not column.is_nullable:
        return Column(array.data, unit=unit)
    has_reserved_minimum = column.type.startswith(("int", "uint8"))
    return MaskedColumn(array, unit=unit, fill_value=np.iinfo(column.type).min if has_reserved_minimum else None)


def write_astropy(columns, path, table_class=Table, **options):
    table_class({column.name: create_astropy_column(column) for column in columns}).write(path, **options)


def write_votable(columns, path, encoding):
    """Declares a null value, without which only TABLEDATA and BINARY2 have NULL integers, and not in arrays."""
    document = from_table(Table({column.name: create_astropy_column(column) for column in columns}))
    for column, field in zip(columns, document.get_first_table().fields, strict=True):
        if column.is_nullable and column.type in INTEGER_TYPES and (encoding == "binary" or column.shape != "scalar"):
            field.values.null = np.iinfo(column.type).min
    document.to_xml(str(path), tabledata_format=encoding)


def create_arrow_table(columns):
    arrays = {}
    for column in columns:
        element_type = pa.from_numpy_dtype(np.dtype(get_numpy_type(column)))
        length = FIXED_LENGTH if column.shape == "fixed" else -1
        arrays[column.name] = pa.array(
            column.values, element_type if column.shape == "scalar" else pa.list_(element_type, length)
        )
    return pa.table(arrays)


def write_arrow(columns, path, function, **options):
    function(create_arrow_table(columns), path, **options)


def write_pandas(columns, path, method, **options):
    integer_types = {
        pa.from_numpy_dtype(name): pd.api.types.pandas_dtype(name.title().replace("Ui", "UI")) for name in INTEGER_TYPES
    }
    table = create_arrow_table(columns)
    frame = table.to_pandas(types_mapper=integer_types.get)
    for column in columns:
        if column.shape != "scalar":
            frame[column.name] = pd.arrays.ArrowExtensionArray(table[column.name])
    getattr(frame.astype({"word_scalar_nullable": "category"}), method)(path, **options)


def write_stilts(columns, path, output_format):
    source = path.with_suffix(".source")
    write_votable(columns, source, "tabledata")
    # STILTS does not read astropy's spelling of infinities.
    text = source.read_text(encoding="utf-8").replace("InF", "Inf")
    source.write_text(text, encoding="utf-8")
    command = ["stilts", "tcopy", f"in={source}", "ifmt=votable", f"out={path}", f"ofmt={output_format}"]
    subprocess.run(command, check=True)


def create_writers():
    arrays = "fixed|variable"
    lines = arrays + "|multiline"
    fits = "unicode|multiline|^int8|float16|timestamp|variable_nullable|(word|uint(16|32|64))_variable"
    votable = "^int8|uint(16|32|64)|float16|timestamp|word_(fixed|variable)|bool.*nullable|variable_nullable"
    parquet = pyarrow.parquet.write_table
    mask = {"serialize_method": {MaskedColumn: "data_mask", Masked: "data_mask"}}
    times = {"declared_text": "timestamp"}
    return [
        Writer("astropy_ecsv", partial(write_astropy, format="ascii.ecsv"), **times),
        Writer("astropy_ecsv_comma", partial(write_astropy, format="ascii.ecsv", delimiter=","), **times),
        Writer("astropy_ecsv_mask", partial(write_astropy, format="ascii.ecsv", **mask), **times),
        Writer("astropy_ecsv_qtable", partial(write_astropy, format="ascii.ecsv", table_class=QTable), **times),
        Writer("astropy_csv", partial(write_astropy, format="ascii.csv"), arrays),
        Writer("astropy_tab", partial(write_astropy, format="ascii.tab"), arrays),
        Writer("astropy_basic", partial(write_astropy, format="ascii.basic"), lines),
        Writer("astropy_commented", partial(write_astropy, format="ascii.commented_header"), lines),
        Writer("astropy_ipac", partial(write_astropy, format="ascii.ipac"), lines, "bool|timestamp"),
        Writer("astropy_fits", partial(write_astropy, format="fits"), fits + "|(bool.*|uint8_fixed)_nullable"),
        Writer("astropy_fits_mask", partial(write_astropy, format="fits", **mask), fits),
        Writer("astropy_fits_qtable", partial(write_astropy, format="fits", table_class=QTable, **mask), fits),
        Writer("astropy_parquet", partial(write_astropy, format="parquet"), "variable_nullable", **times),
        Writer(
            "astropy_parquet_qtable",
            partial(write_astropy, format="parquet", table_class=QTable),
            "variable_nullable",
            **times,
        ),
        *(
            Writer(f"astropy_{encoding}", partial(write_votable, encoding=encoding), votable + unsupported)
            for encoding, unsupported in [("tabledata", ""), ("binary", "|variable"), ("binary2", "|variable")]
        ),
        Writer("pandas_csv", partial(write_pandas, method="to_csv"), arrays),
        Writer("pandas_tsv", partial(write_pandas, method="to_csv", sep="\t", index=False, na_rep="NA"), arrays),
        Writer("pandas_space", partial(write_pandas, method="to_csv", sep=" "), lines),
        Writer("pandas_semicolon", partial(write_pandas, method="to_csv", sep=";", decimal=",", na_rep="NULL"), arrays),
        Writer("pandas_gzip", partial(write_pandas, method="to_csv", compression="gzip", na_rep="\\N"), arrays),
        Writer("pandas_parquet", partial(write_pandas, method="to_parquet")),
        Writer("pyarrow_csv", partial(write_arrow, function=pyarrow.csv.write_csv), arrays),
        Writer("pyarrow_parquet", partial(write_arrow, function=parquet, row_group_size=7)),
        Writer("pyarrow_v2", partial(write_arrow, function=parquet, data_page_version="2.0", use_dictionary=False)),
        Writer(
            "pyarrow_spark", partial(write_arrow, function=parquet, flavor="spark", use_compliant_nested_type=False)
        ),
        *(
            Writer(
                "stilts_" + name.replace("-", "_"),
                partial(write_stilts, output_format=name),
                votable + "|bool_[fv]|int.*fixed_nullable" + unsupported,
            )
            for name, unsupported in [
                ("fits-plus", "|uint8|unicode|multiline|variable"),
                ("fits-var", "|uint8|unicode|multiline"),
                ("votable-tabledata", "|emoji"),
                ("votable-binary-inline", "|uint8|int.*scalar$"),
                ("votable-binary2-inline", ""),
                ("csv", "|unicode|" + arrays),
                ("ascii", "|ascii|unicode|" + lines),
                ("ipac", "|bool|unicode|" + lines),
            ]
        ),
    ]
