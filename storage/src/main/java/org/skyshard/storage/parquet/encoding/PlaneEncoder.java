package org.skyshard.storage.parquet.encoding;

import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.BLOCK_HEADER_BYTES;
import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.COMPRESSED_BLOCK;
import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.CONSTANT_BLOCK;
import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.RAW_BLOCK;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a plane as one Zstandard block or, if that costs less, with a block for each parent. Reusable, by one thread. */
final class PlaneEncoder {
    /** Fewer values would not repay a compressed block's tables. */
    private static final int MINIMUM_COMPRESSED_COUNT = 128;

    /** One signed byte counts the alphabets of a page's eight planes. */
    private static final int MAXIMUM_ALPHABET_COUNT = Byte.MAX_VALUE / Long.BYTES;

    /** A block's header, plus the bytes that it must save to repay its decoding time. */
    private static final int BLOCK_COST_BYTES = 12;

    private static final int COMPRESSED_BLOCK_COST_BYTES = 64;

    /** Bytes {@code [start, end)} of the plane. Only a compressed block has an alphabet. */
    private record Block(
            int type, int start, int end, @Nullable ByteAlphabet alphabet) {
        int getCostBytes() {
            return alphabet != null
                    ? COMPRESSED_BLOCK_COST_BYTES + (end - start) * alphabet.bitWidth() / Byte.SIZE
                    : BLOCK_COST_BYTES + (type == RAW_BLOCK ? end - start : 0);
        }
    }

    private final ByteSink frame;
    private final ByteSink alphabets;
    private final byte[] plane = new byte[SplitPageEncoder.MAXIMUM_ROW_COUNT];
    private final long[] literals = new long[SplitPageEncoder.MAXIMUM_ROW_COUNT];
    private final byte[] seen = new byte[256];

    PlaneEncoder(ByteSink frame, ByteSink alphabets) {
        this.frame = frame;
        this.alphabets = alphabets;
    }

    static void extractPlane(long[] words, int from, int count, int shift, byte[] target, int targetOffset) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = (byte) (words[from + index] >>> shift);
        }
    }

    /** Returns the offset of the last block's header in the frame. {@code count} is positive. */
    int encodePlane(long[] words, int from, int count, int shift, int[] parentStarts) {
        extractPlane(words, from, count, shift, plane, 0);
        Block whole = chooseBlock(0, count, true);
        List<Block> blocks = List.of(whole);
        if (whole.type != CONSTANT_BLOCK && parentStarts.length > 0) {
            List<Block> parts = dividePlane(count, parentStarts);
            blocks = parts.stream().mapToInt(Block::getCostBytes).sum() < whole.getCostBytes() ? parts : blocks;
        }
        int header = 0;
        for (Block block : blocks) {
            header = frame.allocate(BLOCK_HEADER_BYTES);
            setBlockHeader(header, block.type, writeContents(block));
        }
        return header;
    }

    void setBlockHeader(int position, int type, int size) {
        frame.setBytes(position, type << 1 | size << 3, BLOCK_HEADER_BYTES);
    }

    private List<Block> dividePlane(int count, int[] parentStarts) {
        List<Block> blocks = new ArrayList<>();
        int alphabetCount = 0;
        for (int index = 0, start = 0; index <= parentStarts.length; index++) {
            int end = index < parentStarts.length ? parentStarts[index] : count;
            Block block = chooseBlock(start, end, alphabetCount < MAXIMUM_ALPHABET_COUNT);
            if (!blocks.isEmpty() && canExtendBlock(blocks.getLast(), block)) {
                Block previous = blocks.removeLast();
                block = new Block(previous.type, previous.start, end, previous.alphabet);
            } else if (block.alphabet != null) {
                alphabetCount++;
            }
            blocks.add(block);
            start = end;
        }
        return blocks;
    }

    private boolean canExtendBlock(Block block, Block next) {
        return switch (block.type) {
            case RAW_BLOCK -> next.getCostBytes() >= next.end - next.start;
            case CONSTANT_BLOCK -> next.type == CONSTANT_BLOCK && plane[block.start] == plane[next.start];
            default -> Objects.equals(block.alphabet, next.alphabet);
        };
    }

    private Block chooseBlock(int start, int end, boolean allowsAlphabet) {
        if (Arrays.equals(plane, start, end - 1, plane, start + 1, end)) {
            return new Block(CONSTANT_BLOCK, start, end, null);
        }
        ByteAlphabet alphabet =
                allowsAlphabet && end - start >= MINIMUM_COMPRESSED_COUNT ? findAlphabet(start, end) : null;
        Block raw = new Block(RAW_BLOCK, start, end, null);
        Block compressed = alphabet == null ? raw : new Block(COMPRESSED_BLOCK, start, end, alphabet);
        return compressed.getCostBytes() < raw.getCostBytes() ? compressed : raw;
    }

    /** The range has at least two distinct bytes. Returns null if it has too many. */
    private @Nullable ByteAlphabet findAlphabet(int start, int end) {
        Arrays.fill(seen, (byte) 0);
        int[] values = new int[1 << ByteAlphabet.MAXIMUM_BIT_WIDTH];
        int valueCount = 0;
        for (int index = start; index < end; index++) {
            int value = plane[index] & 0xFF;
            if (seen[value] == 0) {
                if (valueCount == values.length) {
                    return null;
                }
                seen[value] = 1;
                values[valueCount++] = value;
            }
        }
        Arrays.sort(values, 0, valueCount);
        return ByteAlphabet.findAlphabet(Arrays.copyOf(values, valueCount));
    }

    /** Returns the size for the block's header. */
    private int writeContents(Block block) {
        int count = block.end - block.start;
        if (block.alphabet == null) {
            frame.write(plane, block.start, block.type == RAW_BLOCK ? count : 1);
            return count;
        }
        for (int index = 0; index < count; index++) {
            literals[index] = plane[block.start + index] & 0xFF;
        }
        int offset = frame.size();
        HuffmanLiterals.encodeBlock(literals, count, block.alphabet, frame);
        block.alphabet.writeTo(alphabets);
        return frame.size() - offset;
    }
}
