package org.skyshard.ingest.unit;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.List;
import java.util.TreeMap;
import org.skyshard.ingest.proto.InputSplit;
import org.skyshard.ingest.reader.HivePartitions;
import org.skyshard.ingest.reader.input.TableFile;

/** Identifies an input file by its contents, whatever its name and times are. Manifests store the results. */
final class InputDigests {
    private static final int BLOCK_BYTES = 8 << 10;

    /** A file with more blocks is sampled: a load would otherwise read all its input once more. */
    private static final int MAXIMUM_BLOCK_COUNT = 32;

    private InputDigests() {}

    /** Hashes the size, evenly spaced blocks from the first byte to the last, and whatever else determines the file's rows. */
    static long computeDigest(InputSplit split, List<String> partitionColumns) {
        TableFile file = InputSplits.getFile(split);
        long size = split.getFileSize();
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putLong(size)
                .putUnencodedChars(split.getNestedColumn())
                .putUnencodedChars(new TreeMap<>(split.getReadOptionsMap()).toString())
                .putUnencodedChars(
                        HivePartitions.listValues(file, partitionColumns).toString());
        long blockCount = Math.min(MAXIMUM_BLOCK_COUNT, Math.ceilDiv(size, BLOCK_BYTES));
        byte[] block = new byte[(int) Math.min(size, BLOCK_BYTES)];
        try (RandomAccessFile input = new RandomAccessFile(file.path().toFile(), "r")) {
            for (int index = 0; index < blockCount; index++) {
                input.seek(index * (size - block.length) / Math.max(1, blockCount - 1));
                input.readFully(block);
                hasher.putBytes(block);
            }
        } catch (IOException e) {
            throw file.createError("cannot read " + file.path() + ": " + e.getMessage());
        }
        return hasher.hash().asLong();
    }
}
