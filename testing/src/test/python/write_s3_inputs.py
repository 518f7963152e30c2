"""Writes the input files of S3LoadTest into the working directory."""

import bz2
import gzip
import lzma
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from astropy.table import Table


def create_rows(row_count, first_id=0):
    random = np.random.default_rng(first_id)
    return {
        "id": np.arange(first_id, first_id + row_count),
        "ra": random.uniform(0, 360, row_count),
        "dec": random.uniform(-90, 90, row_count),
        "flux": random.normal(size=row_count),
    }


def create_path(name):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    return Path(name)


def write_formats():
    rows = create_rows(3000)
    pq.write_table(pa.table(rows), create_path("formats/t.parquet"), row_group_size=1000)
    for extension, name in {"csv": "csv", "ecsv": "ascii.ecsv", "vot": "votable", "tbl": "ipac", "mrt": "mrt"}.items():
        Table(rows).write(f"formats/t.{extension}", format=name)
    Table(rows).write("formats/t.fits")
    text = Path("formats/t.csv").read_bytes()
    Path("formats/t.csv.gz").write_bytes(gzip.compress(text))
    Path("formats/t.csv.bz2").write_bytes(bz2.compress(text))
    Path("formats/t.tsv.xz").write_bytes(lzma.compress(text.replace(b",", b"\t")))
    Path("formats/t.fits.gz").write_bytes(gzip.compress(Path("formats/t.fits").read_bytes()))
    create_path("names/a b+c%20&=.csv").write_bytes(text)


def write_large_files():
    rows = create_rows(600_000)
    pq.write_table(pa.table(rows), create_path("large/t.parquet"), row_group_size=100_000)
    pyarrow.csv.write_csv(pa.table(rows), "large/t.csv")
    Table(rows).write("large/t.fits")


def write_cds_catalog():
    rule = "-" * 80
    create_path("cds/ReadMe").write_text(
        f"File Summary:\nt.dat  12  2  Galaxies\nByte-by-byte Description of file: t.dat\n{rule}\n"
        f" Bytes Format Units Label Explanations\n{rule}\n 1- 2 I2 --- id Number\n"
        f" 4- 7 F4.1 deg ra Right ascension\n 9- 12 F4.1 deg dec Declination\n{rule}\n(End)\n"
    )
    Path("cds/t.dat.00").write_text(" 1 10.5 20.5\n")
    Path("cds/t.dat.01").write_text(" 2 11.5 21.5\n")


def write_directory_layouts():
    create_path("hats/collection.properties").write_text("hats_primary_table_url=./main\n")
    create_path("hats/main/properties").write_text("hats_nrows=20\n")
    Path("hats/main/partition_info.csv").write_text("Norder,Npix\n0,4\n0,5\n")
    create_path("hats/margin/properties").write_text("dataproduct_type=margin\n")
    footers = []
    for pixel in (4, 5):
        table = pa.table(create_rows(10, 100 * pixel))
        name = f"Norder=0/Dir=0/Npix={pixel}.parquet"
        pq.write_table(table, create_path(f"hats/main/dataset/{name}"), metadata_collector=footers)
        footers[-1].set_file_path(name)
        pq.write_table(table, create_path(f"hats/margin/dataset/{name}"))
        pq.write_table(table, create_path(f"run=5/hive/tract={pixel}/part.parquet"))
    pq.write_metadata(table.schema, "hats/main/dataset/_metadata", metadata_collector=footers)


write_formats()
write_large_files()
write_cds_catalog()
write_directory_layouts()
