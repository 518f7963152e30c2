package org.skyshard.common.schema;

import java.util.List;
import org.skyshard.common.vector.Batch;

/** An in-memory table of kind ATTACHED: an upload or a TAP_SCHEMA table. */
public record AttachedTable(TableSchema schema, List<Batch> batches) {}
