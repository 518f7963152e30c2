package org.skyshard.common.schema;

import java.util.List;
import org.skyshard.common.vector.Batch;

/** A table outside the releases: one of kind ATTACHED with its rows, or one of kind RESULT without batches. */
public record AttachedTable(TableSchema schema, List<Batch> batches) {}
