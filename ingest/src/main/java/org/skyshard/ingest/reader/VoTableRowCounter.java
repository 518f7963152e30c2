package org.skyshard.ingest.reader;

import com.google.common.base.Splitter;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.skyshard.ingest.reader.input.DecodingLimits;
import org.xml.sax.Attributes;

/**
 * Finds the row boundaries in the base64 text of a BINARY or BINARY2 stream (VOTable 1.4, section 5.3). STIL takes an
 * end of the stream inside a row for the end of the table.
 */
final class VoTableRowCounter {
    /** @param elementCount {@link #VARIABLE} if the stream holds the count before the elements */
    private record Cell(int elementBits, long elementCount) {
        long getByteCount(long count) {
            return Math.ceilDiv(LongMath.saturatedMultiply(count, elementBits), Byte.SIZE);
        }
    }

    private static final long VARIABLE = -1;

    private final DecodingLimits limits;
    private final List<Cell> cells = new ArrayList<>();

    /** Its capacity is a multiple of 4, so a full buffer can be decoded by itself. */
    private final ByteBuffer base64 = ByteBuffer.allocate(1 << 14);

    private final ByteBuffer countBytes = ByteBuffer.allocate(Integer.BYTES);

    /** The bytes that the last started cell still lacks. */
    private long missingByteCount;

    private long startedCellCount;

    /** @param fields the attributes of each FIELD */
    VoTableRowCounter(List<Attributes> fields, boolean hasNullFlags, DecodingLimits limits) {
        this.limits = limits;
        if (hasNullFlags) {
            cells.add(new Cell(1, fields.size()));
        }
        fields.stream()
                .map(VoTableRowCounter::describeCell)
                .filter(cell -> cell.elementCount() != 0)
                .forEach(cells::add);
    }

    private static Cell describeCell(Attributes field) {
        int elementBits = switch (Objects.toString(field.getValue("datatype"), "char")) {
            case "bit" -> 1;
            case "short", "unicodeChar" -> Short.SIZE;
            case "int", "float" -> Integer.SIZE;
            case "long", "double", "floatComplex" -> Long.SIZE;
            case "doubleComplex" -> 2 * Long.SIZE;
            default -> Byte.SIZE;
        };
        String arraysize = Objects.toString(field.getValue("arraysize"), "").strip();
        if (arraysize.endsWith("*") || field.getValue("datatype") == null) {
            return new Cell(elementBits, VARIABLE);
        }
        return new Cell(
                elementBits,
                Splitter.on('x')
                        .splitToStream(arraysize)
                        .map(Longs::tryParse)
                        .filter(length -> length != null && length >= 0)
                        .reduce(1L, LongMath::saturatedMultiply));
    }

    /** Call this before STIL gets {@code text}, because it allocates a cell before it reads the elements. */
    void addText(char[] text, int start, int length) {
        for (int index = start; index < start + length; index++) {
            if (text[index] > ' ' && !base64.put((byte) text[index]).hasRemaining()) {
                decodeBuffer(base64.position());
            }
        }
        decodeBuffer(base64.position() / 4 * 4);
    }

    /** Returns the number of rows in the whole stream, or -1 if it ends inside a row. */
    long countRows() {
        decodeBuffer(base64.position());
        int cellCount = Math.max(1, cells.size());
        boolean isAtRowEnd = missingByteCount == 0 && countBytes.position() == 0 && startedCellCount % cellCount == 0;
        return isAtRowEnd ? startedCellCount / cellCount : -1;
    }

    private void decodeBuffer(int characterCount) {
        ByteBuffer bytes = Base64.getMimeDecoder().decode(base64.slice(0, characterCount));
        base64.flip().position(characterCount).compact();
        while (bytes.hasRemaining() && !cells.isEmpty()) {
            Cell cell = cells.get((int) (startedCellCount % cells.size()));
            if (missingByteCount > 0) {
                int byteCount = (int) Math.min(missingByteCount, bytes.remaining());
                bytes.position(bytes.position() + byteCount);
                missingByteCount -= byteCount;
            } else if (cell.elementCount() != VARIABLE) {
                startCell(cell, cell.elementCount());
            } else if (!countBytes.put(bytes.get()).hasRemaining()) {
                startCell(cell, Integer.toUnsignedLong(countBytes.clear().getInt(0)));
            }
        }
    }

    private void startCell(Cell cell, long elementCount) {
        missingByteCount = cell.getByteCount(elementCount);
        limits.checkBinaryCell(startedCellCount / cells.size() + 1, Math.max(elementCount, missingByteCount));
        startedCellCount++;
    }
}
