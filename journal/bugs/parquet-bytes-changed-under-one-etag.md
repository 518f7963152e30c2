# An upgrade changed a Parquet file's bytes, but not its ETag

**Found by** a model-run record of a rolling upgrade from 0.3.0: one range from the old coordinator differed from the new one's whole file.
Five of nine results that 0.3.0 had stored then had other Parquet bytes under the same ETag, so a download that was resumed across the upgrade was corrupt. Their five other formats were unchanged.

**Cause.** Results share the storage layer's encoder, which now writes short runs of dictionary codes as repeated runs. Geometry columns also gained footer metadata.
The test that pins the bytes to the encoding version had neither kind of column.

**Fix.** The encoding version is 7, which also separates the stored layouts and the workers' measurements of the two versions. `curl -C -` sends no `If-Range`, so it gets 409, as after
a restore, for a Parquet result of an older job or while an older coordinator is known. Keeping the old encoder for old jobs was rejected, since it would stay for as long as any result does.

**Limit.** Without `If-Range`, an old coordinator cannot detect a download that a new one began. Nor can a new one, after the upgrade, if the job was created on a new coordinator and its download began on an old one.

**Tests.** `ResultDownloadTest`, which now pins a file with short runs too.
