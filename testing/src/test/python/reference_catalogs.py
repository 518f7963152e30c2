"""Compares pyvo's answers with DuckDB's on the files of write_catalogs.py."""
import os
import re
import unittest
from collections import Counter
from pathlib import Path

import duckdb
import pyvo
import requests

DATABASE = duckdb.connect()
for path in Path().glob("*.*.parquet"):
    DATABASE.sql(f"CREATE SCHEMA IF NOT EXISTS {path.name.split('.')[0]}; CREATE VIEW {path.stem} AS FROM '{path}'")
DATABASE.sql("""CREATE SCHEMA mydb; SET search_path = 'main,dr1'; SET disabled_optimizers = 'join_filter_pushdown';
    SET threads = 2;
    CREATE MACRO distance(a, b, c, d) AS degrees(2 * asin(sqrt(
        sin(radians(d - b) / 2) ** 2 + cos(radians(b)) * cos(radians(d)) * sin(radians(c - a) / 2) ** 2)))""")


def connect_user(user, url_variable="SKYSHARD_URL"):
    session = requests.Session()
    session.headers["Authorization"] = "Bearer " + os.environ[user.upper() + "_TOKEN"]
    return pyvo.dal.TAPService(os.environ[url_variable] + "/tap", session=session)


def list_rows(result):
    return list(zip(*(column.tolist() for column in result.to_table().itercols()), strict=True))


class ReferenceTestCase(unittest.TestCase):
    def check_answer(self, service, sql, reference_sql=None):
        # The band of declinations lets DuckDB use a range join.
        reference_sql = re.sub(r"DISTANCE\(\S+, (\w+\.dec), \S+, (\w+\.dec)\) < ([\d.]+)",
                               r"\1 > \2 - \3 AND \1 < \2 + \3 AND \g<0>", reference_sql or sql)
        expected = DATABASE.sql(reference_sql).fetchall()
        with self.subTest(sql):
            self.assertTrue(any(any(row) for row in expected), "the query selects nothing")
            self.assertEqual(Counter(list_rows(service.run_sync(sql))), Counter(expected))

    def check_left_join(self, service, left, right, key, condition):
        """DuckDB would compare all pairs for an outer join by distance."""
        select = f"SELECT COUNT(*), COUNT({right.split()[1]}.ra) FROM {left} LEFT JOIN "
        matches = f"(SELECT {key} AS left_key, {right.split()[1]}.ra FROM {left} JOIN {right} ON {condition})"
        self.check_answer(service, f"{select}{right} ON {condition}",
                          f"{select}{matches} {right.split()[1]} ON left_key = {key}")

    def explain_query(self, service, sql):
        return "\n".join(row[0] for row in list_rows(service.run_sync("EXPLAIN " + sql)))
