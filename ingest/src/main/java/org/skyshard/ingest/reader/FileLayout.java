package org.skyshard.ingest.reader;

import java.util.List;
import java.util.Set;
import org.skyshard.common.schema.ColumnSchema;

/**
 * What inspection finds in a file.
 *
 * @param untypedColumns the indexes of the columns whose type the file does not determine, as they hold only NULLs
 * @param splits in file order; together they hold every row once
 */
public record FileLayout(List<ColumnSchema> columns, Set<Integer> untypedColumns, List<FileSplit> splits) {}
