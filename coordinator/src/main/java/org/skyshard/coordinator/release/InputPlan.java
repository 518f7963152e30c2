package org.skyshard.coordinator.release;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.skyshard.common.DataType;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.TableKind;
import org.skyshard.common.schema.TableSchema;
import org.skyshard.ingest.InputSplits;
import org.skyshard.ingest.manifest.LoadManifest;
import org.skyshard.ingest.manifest.SchemaResolver;
import org.skyshard.ingest.proto.DuplicateId;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.LoadSettings;
import org.skyshard.ingest.proto.TablePlan;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.storage.TableEntries;

/** The schemas, splits and sizes of a load, derived from the inspection of its files. */
final class InputPlan {
    private static final int MINIMUM_SEGMENT_ROW_COUNT = 256;
    private static final int MAXIMUM_SEGMENT_ROW_COUNT = 1 << 20;
    /** The heap that resolving takes for each ID, with hash table slack. */
    private static final int BYTES_PER_ID = 100;

    private static final int MINIMUM_IDS_PER_PARTITION = 50_000;
    /** A text file is about this many times the size of its stored values. */
    private static final int TEXT_EXPANSION = 3;

    private final LoadSettings settings;
    private final List<TableSchema> schemas;
    private final List<TablePlan> tables = new ArrayList<>();
    private final List<InputSplit> splits = new ArrayList<>();

    /** {@code inspections} has one element for each of {@code files}. */
    InputPlan(LoadManifest manifest, List<InputSplit> files, List<UnitResult> inspections, LoadSettings settings) {
        this.settings = settings;
        List<List<UnitResult>> tableInspections = Stream.<List<UnitResult>>generate(ArrayList::new)
                .limit(manifest.tables().size())
                .toList();
        long[] fileBytes = new long[manifest.tables().size()];
        for (int file = 0; file < files.size(); file++) {
            tableInspections.get(files.get(file).getTable()).add(inspections.get(file));
            fileBytes[files.get(file).getTable()] += files.get(file).getFileSize();
        }
        schemas = SchemaResolver.resolveSchemas(
                manifest,
                tableInspections.stream()
                        .map(results -> Lists.transform(results, InputSplits::toLayout))
                        .toList());
        int segmentCount = 0;
        for (int table = 0; table < schemas.size(); table++) {
            List<InputSplit> tableSplits = tableInspections.get(table).stream()
                    .flatMap(result -> result.getSplitsList().stream())
                    .filter(split -> split.getRowCount() > 0)
                    .toList();
            TablePlan plan = planTable(
                    schemas.get(table),
                    tableSplits.stream().mapToLong(InputSplit::getRowCount).sum(),
                    fileBytes[table]);
            tables.add(plan);
            for (InputSplit split : tableSplits) {
                splits.add(split.toBuilder().setFirstSegment(segmentCount).build());
                segmentCount =
                        Math.toIntExact(segmentCount + Math.ceilDiv(split.getRowCount(), plan.getSegmentRowCount()));
            }
        }
    }

    List<TablePlan> getTables() {
        return tables;
    }

    List<InputSplit> findSplits(Predicate<TableKind> kindFilter) {
        return splits.stream()
                .filter(split -> kindFilter.test(schemas.get(split.getTable()).kind()))
                .toList();
    }

    double estimatePartitionedBytes() {
        return findSplits(kind -> kind != TableKind.REPLICATED).stream()
                .mapToDouble(split ->
                        split.getRowCount() * tables.get(split.getTable()).getRowBytes())
                .sum();
    }

    /** A partition's IDs take about as much memory as a segment, or 4 times that if every child has its own parent. */
    int getIdPartitionCount() {
        long idCount = findSplits(kind -> kind != TableKind.REPLICATED).stream()
                .mapToLong(split -> schemas.get(split.getTable()).kind() == TableKind.CHILD
                        ? split.getRowCount() / 4
                        : split.getRowCount())
                .sum();
        long parallelCount = Math.min(settings.getCoreCount(), idCount / MINIMUM_IDS_PER_PARTITION);
        return Math.toIntExact(Math.max(parallelCount, 1 + idCount * BYTES_PER_ID / settings.getSegmentBytes()));
    }

    SkyshardException createDuplicateError(DuplicateId duplicate) {
        InputSplit first = findSplit(duplicate.getFirstSource());
        InputSplit second = findSplit(duplicate.getSecondSource());
        TableSchema table = schemas.get(second.getTable());
        return InputSplits.getFile(second)
                .createError(
                        getFileRow(second, duplicate.getSecondSource()),
                        table.columns().get(table.idColumn()).name(),
                        "duplicate ID " + duplicate.getId() + ", which is also in " + first.getName() + ", row "
                                + (getFileRow(first, duplicate.getFirstSource()) + 1));
    }

    private InputSplit findSplit(long source) {
        return splits.reversed().stream()
                .filter(split -> split.getFirstSegment() <= source >>> Integer.SIZE)
                .findFirst()
                .orElseThrow();
    }

    private long getFileRow(InputSplit split, long source) {
        return split.getFirstRow()
                + ((source >>> Integer.SIZE) - split.getFirstSegment())
                        * tables.get(split.getTable()).getSegmentRowCount()
                + (int) source;
    }

    /** The lengths of strings are not known yet, so a table that has any is also judged by the size of its files. */
    private TablePlan planTable(TableSchema schema, long rowCount, long fileBytes) {
        int fixedBytes = schema.columns().stream()
                .mapToInt(column -> getValueBytes(column.type()))
                .sum();
        boolean hasStrings = schema.columns().stream().anyMatch(column -> column.type() == DataType.VARCHAR);
        double fileRowBytes = hasStrings ? (double) fileBytes / Math.max(MINIMUM_SEGMENT_ROW_COUNT, rowCount) : 0;
        return TablePlan.newBuilder()
                .setSchema(TableEntries.toEntry(schema).toBuilder().setRowCount(rowCount))
                .setRowBytes(Math.max(fixedBytes, fileRowBytes / TEXT_EXPANSION))
                .setSegmentRowCount(Math.clamp(
                        (long) (settings.getSegmentBytes() / Math.max(fixedBytes, fileRowBytes)),
                        MINIMUM_SEGMENT_ROW_COUNT,
                        MAXIMUM_SEGMENT_ROW_COUNT))
                .setIndexShardCount(
                        schema.kind() == TableKind.PARTITIONED ? LoadSource.getIndexShardCount(rowCount, settings) : 0)
                .build();
    }

    private static int getValueBytes(DataType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case SMALLINT -> 2;
            case INTEGER, REAL, VARCHAR, BINARY -> 4;
            case BIGINT, DOUBLE, TIMESTAMP -> 8;
            case DECIMAL -> 16;
        };
    }
}
