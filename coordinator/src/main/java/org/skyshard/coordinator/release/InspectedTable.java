package org.skyshard.coordinator.release;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.skyshard.ingest.proto.FileColumns;
import org.skyshard.ingest.proto.FileInspection;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.ingest.reader.input.DeclaredRowCount;
import org.skyshard.ingest.reader.input.FileLayout;
import org.skyshard.ingest.reader.input.TableFile;
import org.skyshard.ingest.unit.InputSplits;

/** The units of INSPECT for one table, and what they find. Files with equal columns share one layout. For one thread. */
final class InspectedTable {
    /** A large file is cut into splits of this fraction of a unit, and not into all that its format allows. */
    private static final int SPLITS_PER_UNIT = 8;

    private final List<UnitRequest> units;
    private final long fileBytes;
    private final Map<FileColumns, FileLayout> distinctLayouts = new HashMap<>();
    private final Map<Integer, List<FileLayout>> layoutsByUnit = new TreeMap<>();
    private final Map<Integer, List<InputSplit>> splitsByUnit = new TreeMap<>();

    private long rowCount;

    InspectedTable(List<InputSplit> files, long unitBytes) {
        fileBytes = files.stream().mapToLong(InputSplit::getFileSize).sum();
        units = InputPlan.groupSplits(files, InputSplit::getFileSize, unitBytes).stream()
                .map(unit -> unit.toBuilder()
                        .setSplitBytes(Long.highestOneBit(unitBytes / SPLITS_PER_UNIT))
                        .build())
                .toList();
    }

    /** Creates a table of one input whose layout and splits are known, and which has no units. */
    InspectedTable(FileLayout layout, List<InputSplit> splits, long byteCount) {
        fileBytes = byteCount;
        units = List.of();
        layoutsByUnit.put(0, List.of(layout));
        splitsByUnit.put(0, splits);
        rowCount = splits.stream().mapToLong(InputSplit::getRowCount).sum();
    }

    List<UnitRequest> getUnits() {
        return units;
    }

    /** {@code unit} orders the requests. */
    void addResult(int unit, UnitRequest request, UnitResult result) {
        List<FileLayout> layouts = new ArrayList<>();
        List<InputSplit> splits = new ArrayList<>();
        for (int file = 0; file < request.getSplitsCount(); file++) {
            FileInspection inspection = result.getFiles(file);
            layouts.add(
                    inspection.hasColumns()
                            ? distinctLayouts.computeIfAbsent(inspection.getColumns(), InputSplits::toLayout)
                            : layouts.getLast());
            for (InputSplit split : inspection.getSplitsList()) {
                splits.add(request.getSplits(file).toBuilder().mergeFrom(split).build());
                rowCount += split.getRowCount();
            }
        }
        layoutsByUnit.put(unit, layouts);
        splitsByUnit.put(unit, splits);
    }

    /** Throws INVALID_INPUT if the inspected row counts contradict those that {@code files} declare. */
    void checkRowCounts(List<TableFile> files) {
        Map<String, Long> rowCountsByPath = new HashMap<>();
        getSplits().forEach(split -> rowCountsByPath.merge(split.getPath(), split.getRowCount(), Long::sum));
        DeclaredRowCount.checkFiles(files, path -> rowCountsByPath.getOrDefault(path.toString(), 0L));
    }

    /** Returns one layout for each file, without splits. */
    List<FileLayout> getLayouts() {
        return layoutsByUnit.values().stream().flatMap(List::stream).toList();
    }

    List<InputSplit> getSplits() {
        return splitsByUnit.values().stream().flatMap(List::stream).toList();
    }

    long getRowCount() {
        return rowCount;
    }

    long getFileBytes() {
        return fileBytes;
    }
}
