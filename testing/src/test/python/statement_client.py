"""pyvo's view of the cluster that PersonalModelsTest starts."""
import os
import unittest

import numpy as np
import pyvo

SERVICE = pyvo.dal.TAPService(os.environ["SKYSHARD_URL"] + "/tap")
SECOND_SERVICE = pyvo.dal.TAPService(os.environ["SECOND_URL"] + "/tap")


def fetch_table(sql, service=SERVICE, **arguments):
    return service.run_sync(sql, maxrec=1_000_000, **arguments).to_table()


def fetch_rows(sql, service=SERVICE, **arguments):
    return list(zip(*(column.tolist() for column in fetch_table(sql, service, **arguments).itercols()), strict=True))


def stack_arrays(column):
    return np.array([np.ma.filled(array, np.nan) for array in column])


class StatementTestCase(unittest.TestCase):
    def check_error(self, sql, message, **arguments):
        with self.subTest(sql), self.assertRaisesRegex(pyvo.dal.DALAccessError, message):
            SERVICE.run_sync(sql, **arguments)
