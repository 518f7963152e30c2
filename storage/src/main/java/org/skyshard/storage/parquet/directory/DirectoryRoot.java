package org.skyshard.storage.parquet.directory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.storage.parquet.encoding.ByteSink;
import org.skyshard.storage.parquet.encoding.Checksums;
import org.skyshard.storage.proto.FileEntryOrBuilder;

/**
 * The part of a page directory that stays in memory while its file is open: the shape, and the location of each block.
 * Versions 1 and 2 have no blocks in the file; their entries and child offsets become two resident blocks. The layouts are
 * in docs/storage.md. Immutable.
 */
public final class DirectoryRoot {
    /** Masks the checksums of the row copy's records by digests in the row index. */
    private static final int FORMAT_VERSION = 5;

    /** Adds the encodings of child tables: blocks for each parent, unary codes, code bitmaps and shared pages. */
    private static final int CHILD_ENCODING_VERSION = 4;

    private static final int FIRST_BLOCK_VERSION = 3;

    /** Its page checksums are CRC-32. */
    static final int FIRST_VERSION = 1;

    final int version;
    final DirectoryShape shape;

    /** Empty from version 3 on. */
    final List<byte[]> residentBlocks;

    final List<ValueSet> valueSets;

    private final byte[] blockLocations;

    /** Verifies and parses the bytes at the entry's directory offset. */
    public DirectoryRoot(byte[] bytes, FileEntryOrBuilder entry) throws IOException {
        Checksums.verifyChecksum(
                "page directory",
                entry.getDirectoryOffset(),
                entry.getDirectoryChecksum(),
                Checksums.computeCrc32(bytes, bytes.length));
        ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        version = input.getInt();
        if (version < FIRST_VERSION || version > FORMAT_VERSION) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "file %s has page directory version %d, expected %d to %d"
                            .formatted(entry.getName(), version, FIRST_VERSION, FORMAT_VERSION));
        }
        int[] types = readInts(input);
        int[] pageFirstRows = readInts(input);
        int[] rowGroupFirstPages = readInts(input);
        if (version >= FIRST_BLOCK_VERSION) {
            shape = new DirectoryShape(
                    types,
                    pageFirstRows,
                    rowGroupFirstPages,
                    input.getInt(),
                    input.getInt(),
                    input.getInt(),
                    input.getInt());
            residentBlocks = List.of();
        } else {
            int offsetCount = input.getInt();
            shape = new DirectoryShape(
                    types,
                    pageFirstRows,
                    rowGroupFirstPages,
                    rowGroupFirstPages.length,
                    types.length,
                    offsetCount,
                    offsetCount + 1);
            byte[] childOffsets = readBytes(input, offsetCount * Integer.BYTES);
            residentBlocks = List.of(readBytes(input, input.remaining()), childOffsets);
        }
        // Only the count that follows the value sets makes the remainder no multiple of a block's size.
        int setCount =
                input.remaining() % DirectoryBlock.STORED_BYTES == 0 ? 0 : input.getInt(bytes.length - Integer.BYTES);
        int setsStart = bytes.length - (setCount == 0 ? 0 : Integer.BYTES + setCount * ValueSet.STORED_BYTES);
        blockLocations = readBytes(input, setsStart - input.position());
        valueSets = IntStream.range(0, setCount)
                .mapToObj(index -> ValueSet.parse(bytes, setsStart + index * ValueSet.STORED_BYTES))
                .toList();
    }

    public static int chooseVersion(int childOffsetCount, boolean hasRowCopy) {
        return hasRowCopy ? FORMAT_VERSION : childOffsetCount > 0 ? CHILD_ENCODING_VERSION : FIRST_BLOCK_VERSION;
    }

    public static ByteSink encodeRoot(DirectoryShape shape, List<DirectoryBlock> blocks) {
        ByteSink output = new ByteSink();
        output.writeInt(chooseVersion(shape.childOffsetCount(), blocks.size() > shape.getRowIndexBlock(0)));
        for (int[] array : List.of(shape.types(), shape.pageFirstRows(), shape.rowGroupFirstPages())) {
            output.writeInt(array.length);
            Arrays.stream(array).forEach(output::writeInt);
        }
        output.writeInt(shape.blockRowGroupCount());
        output.writeInt(shape.blockColumnCount());
        output.writeInt(shape.childOffsetCount());
        output.writeInt(shape.blockOffsetCount());
        blocks.forEach(block -> block.writeTo(output));
        return output;
    }

    /** Extends an encoded root. Version 0.5.0 takes the added bytes for blocks, which it never reads. */
    public static void appendValueSets(ByteSink root, List<ValueSet> sets) {
        if (!sets.isEmpty()) {
            sets.forEach(set -> set.writeTo(root));
            root.writeInt(sets.size());
        }
    }

    int getBlockCount() {
        return residentBlocks.size() + blockLocations.length / DirectoryBlock.STORED_BYTES;
    }

    DirectoryBlock locateBlock(int block) {
        return DirectoryBlock.parse(blockLocations, block * DirectoryBlock.STORED_BYTES);
    }

    /** An earlier version's row copy is not read: a record of another file or row would pass its checksum. */
    boolean hasRowCopy() {
        return version >= FORMAT_VERSION && getBlockCount() > shape.getRowIndexBlock(0);
    }

    private static int[] readInts(ByteBuffer input) {
        int[] values = new int[input.getInt()];
        input.asIntBuffer().get(values);
        input.position(input.position() + values.length * Integer.BYTES);
        return values;
    }

    private static byte[] readBytes(ByteBuffer input, int length) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        return bytes;
    }
}
