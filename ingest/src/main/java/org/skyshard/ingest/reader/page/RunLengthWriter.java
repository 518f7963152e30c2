package org.skyshard.ingest.reader.page;

import java.io.ByteArrayOutputStream;

/** Writes Parquet's hybrid encoding with run lengths only. */
final class RunLengthWriter {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final int bitWidth;
    private int runValue;
    private int runLength;

    RunLengthWriter(int bitWidth) {
        this.bitWidth = bitWidth;
    }

    void addValue(int value) {
        if (value != runValue) {
            finishRun();
        }
        runValue = value;
        runLength++;
    }

    /** Returns the values that were added since the last call. */
    byte[] takeBytes() {
        finishRun();
        byte[] result = bytes.toByteArray();
        bytes.reset();
        return result;
    }

    private void finishRun() {
        if (runLength == 0) {
            return;
        }
        long header = (long) runLength << 1;
        for (; header > 0x7F; header >>>= 7) {
            bytes.write((byte) (header | 0x80));
        }
        bytes.write((byte) header);
        for (int shift = 0; shift < bitWidth; shift += Byte.SIZE) {
            bytes.write((byte) (runValue >>> shift));
        }
        runLength = 0;
    }
}
