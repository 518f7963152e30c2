# Personal functions and models

## Storage
A function or a model is a personal table whose record has another `object_type`. It therefore has the tables' commit, idempotency key, pinning, quota and
file collection, and one namespace, to which `GRANT` can apply without regard to type.

- A function's rows hold its statement. `FunctionExpander` substitutes it in the syntax tree, so the optimizer sees an ordinary expression. Names in a body are resolved when a query starts.
- A model's rows are pieces of 256 KiB of the ONNX file. The coordinator validates the upload. A worker reads the pieces, verifies their SHA-256, and keeps the compiled model in the dimension cache, within its memory accounting.
- `OR REPLACE` changes the name's entry in one commit. A replacement that is delayed does not overwrite one that was submitted later (`replaced_job_id`).

Sharing must add two things: `mydb` in a shared function's body must mean its owner's schema, and an error must not name an object that the caller cannot read.

## Own kernels, not ONNX Runtime
ONNX Runtime's Java package 1.22.0 was measured first. It is a jar of 139 MB. A forest of 103 MB took 869 MB of native memory, outside any budget, and a linear model gave
other bits for 700 of 1,000 rows when they were predicted alone rather than in a batch. A retried or hedged task would then not reproduce its result.

Nanoseconds for each row, on 4,096 rows and one thread of a loaded machine (AMD Zen 5). Skyshard's figures are the best of several runs, with the worst in parentheses where recorded.

| model | first kernels | final kernels | ONNX Runtime |
| --- | --- | --- | --- |
| linear | | 2.8 | 7 |
| XGBoost | | 762 | 6,534 |
| forest of depth 10 | 3,641 | 853 (1,330) | 9,067 |
| forest of 103 MB | 7,369 | 4,150 (4,850) | 42,201 |
| network, width 64 | 104 | 67 | 119 |
| network, width 256 | 2,522 | 1,268 (3,589) | 1,356 |

The first tree kernel compacted the unfinished rows after each step. The final one evaluates the top five levels with vector instructions, descends to the depth of a balanced tree, and
then compacts after every three levels. Dense layers went from tiles of 4 rows by 2 vectors to 6 by 2, with weights at a constant stride. Sums are the same with `-XX:UseAVX=2`.

ONNX Runtime 1.26 predicts label 1 for every row of a two-class forest, unlike 1.24 and scikit-learn, so that test compares with scikit-learn.

## Through TAP
[performance.md](../docs/performance.md#fits-and-models) has the final figures. With the first kernels, the forest of depth 10 took 5,320 to 6,100 ns for each row, the large forest 7,190 to 10,300,
and the networks 220 to 290 and 3,500 to 4,790. The figures through TAP are 1.5 to 4 times the kernels' best, apart from the linear model's, which is that of the scan. The machine's load explains
part of that difference; the rest was not profiled.

## Large models
Compiling needs 2.3 to 2.9 times the file's size. With nodes of 3 GB, a network of 250 MiB was created in 11.7 s. A lookup beside its scan took 0.06 s, and the workers were idle within 2 s of an abort.
**Each query then loads the model again, in 3 to 6 s**, because the idle dimension cache keeps only a tenth of the heap. Letting an idle model stay until its memory is needed would remove that.

## Not done
- The `TreeEnsemble` of `ai.onnx.ml` 5, support vector machines and tensors in external files are refused.
- The survey day has not run beside a model or a fit.
- Tests kill processes and delay replacements. None pauses a process, partitions the network or upgrades the cluster during these statements.
