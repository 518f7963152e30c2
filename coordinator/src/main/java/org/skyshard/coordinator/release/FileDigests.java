package org.skyshard.coordinator.release;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.proto.UnitRequest;
import org.skyshard.ingest.proto.UnitResult;
import org.skyshard.storage.proto.TableEntry;

/** The digests of the rows of one attempt's input files, by which an append recognizes a repeated file. For one thread. */
final class FileDigests {
    /** By table and file name. A file without rows has none. */
    private final Table<Integer, String, Long> digests = TreeBasedTable.create();

    /** Records a unit of ROUTE_ROWS or WRITE_REPLICATED. */
    void addResult(UnitRequest unit, UnitResult result) {
        for (int split = 0; split < result.getSplitDigestsCount(); split++) {
            // An INSERT may repeat the rows of an earlier one.
            if (!unit.getSplits(split).hasResultRows()) {
                digests.row(unit.getTable())
                        .merge(unit.getSplits(split).getName(), result.getSplitDigests(split), Long::sum);
            }
        }
    }

    /**
     * Returns the table's {@code input_digests}. {@code base} is the default instance unless the files are appended to it; in that case a repeated
     * file causes INVALID_INPUT.
     */
    List<Long> listDigests(int table, TableEntry base) {
        Map<Long, String> namesByDigest = new TreeMap<>();
        digests.row(table).forEach((name, digest) -> {
            String otherName = namesByDigest.put(digest, name);
            if (otherName != null && !base.getName().isEmpty()) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        name + ": the file has the same rows as " + otherName + "; append only one of them");
            }
        });
        for (long digest : base.getInputDigestsList()) {
            if (namesByDigest.containsKey(digest)) {
                throw new SkyshardException(
                        ErrorCode.INVALID_INPUT,
                        namesByDigest.get(digest) + ": the file was already appended: the base's table "
                                + base.getName() + " was loaded from a file with the same rows");
            }
        }
        return Stream.concat(base.getInputDigestsList().stream(), namesByDigest.keySet().stream())
                .toList();
    }
}
