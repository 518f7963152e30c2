package org.skyshard.storage.parquet.encoding;

import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.BLOCK_HEADER_BYTES;
import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.COMPRESSED_BLOCK;
import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.CONSTANT_BLOCK;
import static org.skyshard.storage.parquet.encoding.SplitPageEncoder.RAW_BLOCK;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a plane as one Zstandard block or, if that costs less, with a block for each parent. Reusable, by one thread. */
final class PlaneEncoder {
    /** Fewer values would not repay a compressed block's tables. */
    private static final int MINIMUM_COMPRESSED_COUNT = 128;

    /** One signed byte counts the alphabets of a page's eight planes. */
    private static final int MAXIMUM_ALPHABET_BYTES = Byte.MAX_VALUE / Long.BYTES * ByteAlphabet.STORED_BYTES;

    /** A block's header, plus the bytes that it must save to repay its decoding time. */
    private static final int BLOCK_COST_BYTES = 12;

    private static final int COMPRESSED_BLOCK_COST_BYTES = 64;

    /** A unary code decodes more slowly, so it must save a bit for this many values. */
    private static final int VALUES_PER_SAVED_BIT = 3;

    /** Bytes {@code [start, end)} of the plane. Only a compressed block has a code and a bit count. */
    private record Block(
            int type, int start, int end, @Nullable HuffmanCode code, int bitCount) {
        Block(int type, int start, int end) {
            this(type, start, end, null, 0);
        }

        int getCostBytes() {
            return code != null
                    ? COMPRESSED_BLOCK_COST_BYTES + bitCount / Byte.SIZE
                    : BLOCK_COST_BYTES + (type == RAW_BLOCK ? end - start : 0);
        }
    }

    private final ByteSink frame;
    private final ByteSink alphabets;
    private final byte[] plane = new byte[SplitPageEncoder.MAXIMUM_ROW_COUNT];
    private final int[] frequencies = new int[256];
    private final boolean allowsUnaryCodes;

    PlaneEncoder(ByteSink frame, ByteSink alphabets, boolean allowsUnaryCodes) {
        this.allowsUnaryCodes = allowsUnaryCodes;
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
        if (whole.type != CONSTANT_BLOCK
                && parentStarts.length > 0
                && hasFewerRawBytes(parentStarts, whole.getCostBytes() * 3 / 4)) {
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

    /** Counts the bytes of the small parents that are not constant, which is far quicker than choosing their blocks. */
    private boolean hasFewerRawBytes(int[] parentStarts, int byteLimit) {
        int byteCount = 0;
        for (int index = 1; index < parentStarts.length && byteCount < byteLimit; index++) {
            int start = parentStarts[index - 1];
            int length = parentStarts[index] - start;
            byteCount += length < MINIMUM_COMPRESSED_COUNT && !isConstant(start, start + length) ? length : 0;
        }
        return byteCount < byteLimit;
    }

    private boolean isConstant(int start, int end) {
        return plane[start] == plane[end - 1] && Arrays.equals(plane, start, end - 1, plane, start + 1, end);
    }

    private List<Block> dividePlane(int count, int[] parentStarts) {
        List<Block> blocks = new ArrayList<>();
        int alphabetBytes = 0;
        for (int index = 0, start = 0; index <= parentStarts.length; index++) {
            int end = index < parentStarts.length ? parentStarts[index] : count;
            Block block = chooseBlock(start, end, alphabetBytes + UnaryCode.STORED_BYTES <= MAXIMUM_ALPHABET_BYTES);
            if (!blocks.isEmpty() && canExtendBlock(blocks.getLast(), block)) {
                Block previous = blocks.removeLast();
                block = new Block(previous.type, previous.start, end);
            } else if (block.code != null) {
                alphabetBytes += block.code.description.size();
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
            default -> false;
        };
    }

    private Block chooseBlock(int start, int end, boolean allowsAlphabet) {
        if (isConstant(start, end)) {
            return new Block(CONSTANT_BLOCK, start, end);
        }
        Block raw = new Block(RAW_BLOCK, start, end);
        int[] values = allowsAlphabet && end - start >= MINIMUM_COMPRESSED_COUNT ? countValues(start, end) : new int[0];
        ByteAlphabet alphabet = values.length == 0 ? null : ByteAlphabet.findAlphabet(values);
        if (alphabet == null) {
            return raw;
        }
        int bitLimit = (end - start) * alphabet.bitWidth() - (end - start) / VALUES_PER_SAVED_BIT;
        HuffmanCode unary = allowsUnaryCodes ? UnaryCode.findCode(values, frequencies) : null;
        HuffmanCode code =
                unary != null && unary.countBits(values, frequencies) < bitLimit ? unary : alphabet.createCode();
        Block compressed = new Block(COMPRESSED_BLOCK, start, end, code, code.countBits(values, frequencies));
        return compressed.getCostBytes() < raw.getCostBytes() ? compressed : raw;
    }

    /** Sets {@link #frequencies}. Returns the distinct bytes in ascending order, or none if there are too many. */
    private int[] countValues(int start, int end) {
        Arrays.fill(frequencies, 0);
        int[] values = new int[1 << ByteAlphabet.MAXIMUM_BIT_WIDTH];
        int valueCount = 0;
        for (int index = start; index < end; index++) {
            int value = plane[index] & 0xFF;
            if (frequencies[value]++ == 0) {
                if (valueCount == values.length) {
                    return new int[0];
                }
                values[valueCount++] = value;
            }
        }
        Arrays.sort(values, 0, valueCount);
        return Arrays.copyOf(values, valueCount);
    }

    /** Returns the size for the block's header. */
    private int writeContents(Block block) {
        int count = block.end - block.start;
        if (block.code == null) {
            frame.write(plane, block.start, block.type == RAW_BLOCK ? count : 1);
            return count;
        }
        int offset = frame.size();
        HuffmanLiterals.encodeBlock(plane, block.start, count, block.code, frame);
        alphabets.writeBytes(block.code.description.toByteArray());
        return frame.size() - offset;
    }
}
