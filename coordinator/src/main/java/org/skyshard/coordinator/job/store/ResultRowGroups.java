package org.skyshard.coordinator.job.store;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.skyshard.cluster.file.FileInfo;
import org.skyshard.cluster.file.FileReference;
import org.skyshard.cluster.proto.FileReferenceMessage;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.RowGroupSource;
import org.skyshard.coordinator.protocol.JobResult;
import org.skyshard.exchange.partial.StoredRowReader;
import org.skyshard.exchange.protocol.FrameBlock;
import org.skyshard.exchange.protocol.FrameIndex;
import org.skyshard.exchange.protocol.MeasuredRowGroup;
import org.skyshard.exchange.protocol.RowGroupList;
import org.skyshard.exchange.protocol.StoredRowGroup;

/** Finds the row groups of a stored result through the lists inside its parts. Thread-safe. */
public final class ResultRowGroups implements RowGroupSource {
    private static final int CONCURRENT_READ_COUNT = 48;

    private record PartList(int partIndex, long partFirstRow, FrameIndex.ListLocation location) {}

    private final JobResult result;
    private final StoredRowReader.RangeOpener files;

    private ResultRowGroups(JobResult result, StoredRowReader.RangeOpener files) {
        this.result = result;
        this.files = files;
    }

    /** Returns null for a result without row groups. */
    public static @Nullable RowGroupSource findRowGroups(JobResult result, StoredRowReader.RangeOpener files) {
        return result.getPartIndexesList().stream().anyMatch(index -> index.getRowGroupListsCount() > 0)
                ? new ResultRowGroups(result, files)
                : null;
    }

    @Override
    public List<StoredRowGroup> listRowGroups(long firstRow, long rowCount, int maximumCount) {
        long endRow = firstRow + rowCount;
        List<StoredRowGroup> rowGroups = findLists(firstRow, endRow).stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, this::readList))
                .flatMap(List::stream)
                .filter(rowGroup -> rowGroup.getFirstRow() >= firstRow
                        && rowGroup.getFirstRow() + rowGroup.getContents().getRowCount() <= endRow)
                .limit(maximumCount + 1L)
                .sorted(Comparator.comparingLong(StoredRowGroup::getFirstRow))
                .toList();
        return rowGroups.size() > maximumCount ? List.of() : rowGroups;
    }

    private List<PartList> findLists(long firstRow, long endRow) {
        List<PartList> lists = new ArrayList<>();
        long partFirstRow = 0;
        for (int partIndex = 0; partIndex < result.getPartIndexesCount() && partFirstRow < endRow; partIndex++) {
            FrameIndex index = result.getPartIndexes(partIndex);
            for (FrameIndex.ListLocation location : index.getRowGroupListsList()) {
                if (partFirstRow + location.getEndRow() > firstRow && partFirstRow + location.getFirstRow() < endRow) {
                    lists.add(new PartList(partIndex, partFirstRow, location));
                }
            }
            partFirstRow += index.getBlocksList().stream()
                    .mapToLong(FrameBlock::getRowCount)
                    .sum();
        }
        return lists;
    }

    private List<StoredRowGroup> readList(PartList list) {
        FrameIndex.ListLocation location = list.location();
        byte[] bytes = new byte[location.getByteCount()];
        readRange(list.partIndex(), location.getOffset(), bytes.length, location.getChecksum(), bytes);
        return JobFiles.parseMessage(bytes, RowGroupList.parser()).getRowGroupsList().stream()
                .map(rowGroup -> rowGroup.toBuilder()
                        .setPartIndex(list.partIndex())
                        .setFirstRow(list.partFirstRow() + rowGroup.getFirstRow())
                        .build())
                .toList();
    }

    @Override
    public void readRowGroup(StoredRowGroup rowGroup, byte[] target) {
        MeasuredRowGroup contents = rowGroup.getContents();
        readRange(
                rowGroup.getPartIndex(),
                rowGroup.getOffset(),
                Math.toIntExact(contents.getByteCount()),
                contents.getChecksum(),
                target);
    }

    @Override
    public Optional<FileReference> findFile(StoredRowGroup rowGroup) {
        return Optional.of(FileReference.fromMessage(result.getParts(rowGroup.getPartIndex())));
    }

    private void readRange(int partIndex, long offset, int byteCount, int checksum, byte[] target) {
        FileReferenceMessage part = result.getParts(partIndex);
        try (InputStream input = files.openRange(
                new FileReference(new FileInfo(part.getName(), byteCount, checksum), part.getHolderIdsList()),
                offset)) {
            ByteStreams.readFully(input, target, 0, byteCount);
        } catch (IOException e) {
            throw SkyshardException.classify(e);
        }
    }
}
