package org.skyshard.planner;

import java.util.List;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.planner.logical.Relation;
import org.skyshard.planner.scalar.Column;

/** The output of a statement: the {@code columns} of {@code relation}, with one element of {@code schemas} for each. */
record ResultRows(Relation relation, List<Column> columns, List<ColumnSchema> schemas) {}
