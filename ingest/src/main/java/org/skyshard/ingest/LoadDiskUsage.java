package org.skyshard.ingest;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.cluster.file.FileStore;
import org.skyshard.ingest.proto.DiskUsage;
import org.skyshard.ingest.proto.ListRequest;
import org.skyshard.ingest.shuffle.UnitStore;

/** Measures a worker's free space, and the files of one load on it. */
final class LoadDiskUsage {
    /** The end of {@code TABLE/KIND/CHUNK.parquet}. Index shards have the kind {@code index}. */
    private static final Pattern CHUNK_FILE_NAME = Pattern.compile(".*(?<!/index)/(\\d{1,9})\\.parquet");

    private LoadDiskUsage() {}

    static DiskUsage measureUsage(FileStore files, ListRequest request) {
        DiskUsage.Builder usage = DiskUsage.newBuilder().setAvailableBytes(files.getReplicaBytes());
        if (!request.getMeasuredDirectory().isEmpty()) {
            usage.setTemporaryBytes(
                    files.listFiles(UnitStore.getUnitsPrefix(request.getKey().getRelease())).stream()
                            .mapToLong(name -> getFileBytes(files, name))
                            .sum());
            for (String name : files.listFiles(request.getMeasuredDirectory())) {
                Matcher matcher = CHUNK_FILE_NAME.matcher(name);
                if (matcher.matches()) {
                    int chunk = Integer.parseInt(matcher.group(1));
                    usage.putChunkBytes(chunk, usage.getChunkBytesOrDefault(chunk, 0) + getFileBytes(files, name));
                }
            }
        }
        return usage.build();
    }

    /** A file that is deleted meanwhile counts as empty. */
    private static long getFileBytes(FileStore files, String name) {
        return files.resolvePath(name).toFile().length();
    }
}
