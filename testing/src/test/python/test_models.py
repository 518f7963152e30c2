"""Compares PREDICT with ONNX Runtime, for the files that the common converters write."""
import io
import re
import unittest
import warnings
from pathlib import Path

import lightgbm
import numpy as np
import onnx
import onnxmltools
import onnxruntime
import xgboost
from astropy.table import MaskedColumn, Table
from onnxmltools.convert.common.data_types import FloatTensorType
from skl2onnx import to_onnx
from skl2onnx.common import data_types as onnx_types
from sklearn import cluster, compose, decomposition, ensemble, impute, linear_model, neural_network, preprocessing, svm, tree
from sklearn.pipeline import make_pipeline
from statement_client import SECOND_SERVICE, SERVICE, StatementTestCase, fetch_rows, fetch_table, stack_arrays

warnings.simplefilter("ignore")
onnxruntime.set_default_logger_severity(3)
RANDOM = np.random.default_rng(1)
FEATURES = "a, b, c, d, e"


def create_rows(count, missing_share=0.0):
    """The fourth feature is a category, and the fifth has many ties, so that rows fall on thresholds."""
    rows = RANDOM.normal(size=(count, 5))
    rows[:, 3] = RANDOM.integers(0, 8, count)
    rows[:, 4] = np.round(rows[:, 4] * 4) / 4
    rows[RANDOM.random(rows.shape) < missing_share] = np.nan
    return rows.astype(np.float32)


COMPLETE_ROWS = create_rows(1500)
GAPPED_ROWS = np.where(RANDOM.random(COMPLETE_ROWS.shape) < 0.1, np.float32("nan"), COMPLETE_ROWS)
VALUES = (np.sin(2 * COMPLETE_ROWS[:, 0]) + COMPLETE_ROWS[:, 1] * COMPLETE_ROWS[:, 4] + np.isin(COMPLETE_ROWS[:, 3], [1, 4, 6])
          + RANDOM.normal(0, 0.3, len(COMPLETE_ROWS)))
TARGETS = {
    "value": VALUES,
    "pair": np.column_stack([VALUES, COMPLETE_ROWS[:, 2]]),
    "binary": (VALUES > 0.5).astype(int),
    "class": np.digitize(VALUES, [0, 1]),
    "code": np.array([-7, 10, 300])[np.digitize(VALUES, [0, 1])],
    "name": np.array(["star", "galaxy", "quasar"])[np.digitize(VALUES, [0, 1])],
}


def create_model(file, name="mydb.m"):
    return fetch_rows(f"CREATE OR REPLACE MODEL {name} FROM TAP_UPLOAD.file", uploads={"file": io.BytesIO(file)})


def convert_line(intercept):
    estimator = linear_model.LinearRegression().fit([[0.0], [1.0]], [intercept, intercept + 1])
    return to_onnx(estimator, np.zeros((1, 1), np.float32)).SerializeToString()


class ModelTest(StatementTestCase):
    def tearDown(self):
        SERVICE.run_sync("DROP MODEL IF EXISTS mydb.m")

    def check_model(self, model, missing_share=0.0, dtype=np.float32, reference=None):
        rows = create_rows(700, missing_share).astype(dtype)
        rows[::7, 4] += 0.125
        rows[:, 2] *= dtype(1 + 1e-9)
        session = onnxruntime.InferenceSession(model.SerializeToString())
        outputs = reference(rows) if reference else session.run(None, {session.get_inputs()[0].name: rows})
        self.assertEqual(create_model(model.SerializeToString()), [("mydb.m",)])
        upload = Table([MaskedColumn(column, mask=np.isnan(column)) for column in rows.T], names=FEATURES.split(", "))
        upload["n"] = np.arange(len(rows))
        actual = fetch_table(f"SELECT PREDICT(mydb.m, {FEATURES}) AS first, PREDICT_ARRAY(mydb.m, {FEATURES}) AS scores"
                             " FROM TAP_UPLOAD.t ORDER BY n", SECOND_SERVICE, uploads={"t": upload})
        if outputs[0].dtype.kind == "f":
            expected = np.hstack([output.reshape(len(rows), -1) for output in outputs])
            np.testing.assert_allclose(actual["first"].filled(np.nan), expected[:, 0], rtol=1e-5, atol=1e-5)
        else:
            expected = [list(row.values()) for row in outputs[1]] if isinstance(outputs[1], list) else outputs[1]
            self.assertEqual(actual["first"].tolist(), outputs[0].ravel().tolist())
        self.assertGreater(np.std(expected, axis=0).min(), 1e-3)
        np.testing.assert_allclose(stack_arrays(actual["scores"]), expected, rtol=1e-5, atol=1e-5)

    def check_estimators(self, cases, training_rows=COMPLETE_ROWS):
        for estimator, target in cases:
            with self.subTest(f"{estimator} {target}"):
                estimator.fit(training_rows, TARGETS[target])
                self.check_model(to_onnx(estimator, training_rows[:1]), 0.1 * np.isnan(training_rows).any(), training_rows.dtype.type)

    def test_scikit_learn_trees(self):
        self.check_estimators([
            (tree.DecisionTreeClassifier(), "class"),
            (ensemble.RandomForestRegressor(8, random_state=1), "pair"),
            (ensemble.RandomForestClassifier(9, min_samples_leaf=3, random_state=1), "name"),
            *((ensemble.GradientBoostingClassifier(n_estimators=15, random_state=1), target) for target in ("binary", "code")),
            (ensemble.GradientBoostingRegressor(n_estimators=30, random_state=1), "value"),
        ])
        self.check_estimators([(ensemble.RandomForestRegressor(5, random_state=1), "value")], GAPPED_ROWS)
        forest = ensemble.RandomForestRegressor(5, random_state=1).fit(COMPLETE_ROWS, VALUES)
        self.check_model(to_onnx(forest, np.zeros((1, 5)), final_types=[("value", onnx_types.FloatTensorType([None, 1]))]), dtype=np.float64)

    def test_forest_of_two_classes(self):
        """ONNX Runtime 1.26 reads its probabilities as margins, unlike 1.24 and scikit-learn."""
        forest = ensemble.ExtraTreesClassifier(9, min_samples_leaf=3, random_state=1).fit(COMPLETE_ROWS, TARGETS["binary"])
        self.check_model(to_onnx(forest, COMPLETE_ROWS[:1]), reference=lambda rows: [forest.predict(rows), forest.predict_proba(rows)])

    def test_scikit_learn_linear_models_and_networks(self):
        def create_network(kind, activation):
            return kind(hidden_layer_sizes=(20, 9), activation=activation, max_iter=20, random_state=1)

        columns = compose.make_column_transformer((preprocessing.RobustScaler(), [0, 2]), (preprocessing.Binarizer(), [1]),
                                                  (preprocessing.Normalizer(), [2, 3, 4]), remainder="passthrough")
        self.check_estimators([
            (linear_model.Ridge(), "pair"),
            (linear_model.PoissonRegressor(), "class"),
            (svm.LinearSVR(random_state=1), "value"),
            *((linear_model.LogisticRegression(), target) for target in ("binary", "name")),
            (make_pipeline(preprocessing.MinMaxScaler(), decomposition.PCA(3), linear_model.LinearRegression()), "value"),
            (make_pipeline(columns, preprocessing.PolynomialFeatures(), linear_model.Ridge()), "value"),
            (preprocessing.StandardScaler(), "value"),
            (cluster.KMeans(3, random_state=1), "value"),
            (make_pipeline(preprocessing.StandardScaler(), create_network(neural_network.MLPRegressor, "relu")), "pair"),
            (create_network(neural_network.MLPClassifier, "tanh"), "binary"),
            (create_network(neural_network.MLPClassifier, "logistic"), "name"),
        ])
        self.check_estimators([(make_pipeline(impute.SimpleImputer(), linear_model.Ridge()), "value")], GAPPED_ROWS)
        self.check_estimators([(make_pipeline(preprocessing.StandardScaler(), create_network(neural_network.MLPRegressor, "relu")),
                                "value")], COMPLETE_ROWS.astype(np.float64))

    def test_xgboost_and_lightgbm(self):
        types = [("rows", FloatTensorType([None, 5]))]
        for target in ("value", "binary", "class"):
            with self.subTest("XGBoost " + target):
                estimator = (xgboost.XGBRegressor if target == "value" else xgboost.XGBClassifier)(n_estimators=20, n_jobs=1)
                self.check_model(onnxmltools.convert_xgboost(estimator.fit(GAPPED_ROWS, TARGETS[target]), initial_types=types), 0.1)
            for categories in ([], [3]):
                with self.subTest(f"LightGBM {target} {categories}"):
                    kind = lightgbm.LGBMRegressor if target == "value" else lightgbm.LGBMClassifier
                    estimator = kind(n_estimators=20, n_jobs=1, verbose=-1, min_data_per_group=5)
                    estimator.fit(GAPPED_ROWS, TARGETS[target], categorical_feature=categories)
                    self.check_model(onnxmltools.convert_lightgbm(estimator, initial_types=types), 0.1)

    def test_view_by_the_batch_size(self):
        self.check_model(onnx.parser.parse_model("""<ir_version: 8, opset_import: ["" : 17]>
            view (float[n, 5] x) => (float[n, 5] y) <int64 zero = {0}, int64[1] axes = {0}, int64[1] rest = {-1}> {
                shape = Shape(x)
                count = Gather(shape, zero)
                counts = Unsqueeze(count, axes)
                target = Concat<axis = 0>(counts, rest)
                rows = Reshape(x, target)
                y = Softmax(rows)
            }"""))

    def test_pytorch(self):
        paths = sorted((Path(__file__).parents[1] / "resources/testing/models").glob("*.onnx"))
        self.assertEqual(len(paths), 6)
        for path in paths:
            with self.subTest(path.name):
                self.check_model(onnx.load(path))

    def test_scan_gives_the_bits_of_a_single_row(self):
        estimator = neural_network.MLPRegressor(hidden_layer_sizes=(30,), activation="tanh", max_iter=5, random_state=1).fit(COMPLETE_ROWS, VALUES)
        create_model(to_onnx(estimator, COMPLETE_ROWS[:1]).SerializeToString())
        call = "PREDICT(mydb.m, ra / 100, dec / 100, 1, object_id % 5, dec > 0)"
        for object_id, ra, dec, expected in fetch_rows(f"SELECT TOP 5 object_id, ra, dec, {call} FROM object ORDER BY 4"):
            self.assertEqual(fetch_rows(f"SELECT {call} FROM object WHERE object_id = {object_id}"), [(expected,)])
            self.assertEqual(fetch_rows(f"SELECT {call} FROM (VALUES ({object_id}, {ra!r}, {dec!r})) t (object_id, ra, dec)"), [(expected,)])

    def test_life_cycle(self):
        SERVICE.run_async("CREATE MODEL mydb.m FROM TAP_UPLOAD.file", uploads={"file": io.BytesIO(convert_line(10))})
        SERVICE.run_sync("CREATE OR REPLACE FUNCTION mydb.f(x REAL) AS 2 * PREDICT(mydb.m, x)")
        self.assertEqual(fetch_rows("SELECT PREDICT(mydb.m, 1), mydb.f(1), PREDICT(mydb.m, NULL)", SECOND_SERVICE), [(11, 22, None)])
        self.check_error("CREATE MODEL mydb.m FROM TAP_UPLOAD.file", "model mydb.m already exists", uploads={"file": io.BytesIO(convert_line(0))})
        create_model(convert_line(20))
        self.assertEqual(fetch_rows("SELECT mydb.f(1)", SECOND_SERVICE), [(42,)])
        self.check_error("SELECT PREDICT(mydb.m, 1, 2)", r"takes 1 feature\(s\), not 2")
        self.check_error("SELECT PREDICT(mydb.f, 1)", "mydb.f is a function, not a model")
        self.check_error("SELECT * FROM mydb.m", "mydb.m is a model, not a table")
        self.check_error("DROP TABLE mydb.m", "unknown table mydb.m")
        self.assertEqual(fetch_rows("DROP MODEL mydb.m"), [("mydb.m",)])
        self.check_error("SELECT mydb.f(1)", "unknown model mydb.m; available: none")
        SERVICE.run_sync("DROP FUNCTION mydb.f")

    def test_examples_of_the_manual(self):
        manual = (Path(__file__).parents[4] / "docs/models.md").read_text()
        fit, function = re.findall(r"```sql\n(.*?)```", manual, re.DOTALL)
        self.assertGreater(sum(array is not None for _, array in fetch_rows(fit + " LIMIT 200")), 20)
        SERVICE.run_sync(function)
        SERVICE.run_sync("DROP FUNCTION mydb.color")

    def test_refusals(self):
        kernel_machine = to_onnx(svm.SVR().fit(COMPLETE_ROWS[:50], VALUES[:50]), COMPLETE_ROWS[:1]).SerializeToString()
        for file, message in [(kernel_machine, "operator SVMRegressor: it is not supported"),
                              (convert_line(1)[:-30], "truncated, damaged or not in the ONNX format"),
                              (b"a,b\n1,2\n", "truncated, damaged or not in the ONNX format"),
                              (b"", "truncated, damaged or not in the ONNX format")]:
            self.check_error("CREATE MODEL mydb.m FROM TAP_UPLOAD.file", message, uploads={"file": io.BytesIO(file)})
        self.check_error("CREATE MODEL mydb.m FROM TAP_UPLOAD.file", "unknown table TAP_UPLOAD.file")


if __name__ == "__main__":
    unittest.main()
