package org.skyshard.storage.parquet.encoding;

/** The repetition or definition levels of a page of arrays: their length, and then only repeated runs of the RLE hybrid. */
public final class LevelRuns {
    public static final int NULL_ARRAY = 0;
    public static final int EMPTY_ARRAY = 1;
    public static final int NULL_ELEMENT = 2;
    public static final int ELEMENT = 3;

    private LevelRuns() {}

    /** Merges consecutive equal levels into runs. */
    public static final class Writer {
        private final ByteSink runs = new ByteSink();
        private int runLevel;
        private int runLength;

        public void appendLevels(int level, int count) {
            if (count > 0 && level != runLevel) {
                finishRun();
                runLevel = level;
            }
            runLength += count;
        }

        public void writeTo(ByteSink output) {
            finishRun();
            output.writeInt(runs.size());
            output.write(runs.getArray(), 0, runs.size());
        }

        private void finishRun() {
            if (runLength > 0) {
                runs.writeVarint((long) runLength << 1);
                runs.writeByte(runLevel);
                runLength = 0;
            }
        }
    }

    /** A cursor over the levels. */
    public static final class Reader {
        private final byte[] page;
        private final ByteCursor cursor;
        private final int endOffset;
        private int level;
        private int remainingCount;

        public Reader(byte[] page, int offset) {
            this.page = page;
            cursor = new ByteCursor(page, offset + Integer.BYTES);
            endOffset = offset + Integer.BYTES + LittleEndian.getInt(page, offset);
            readRun();
        }

        public int getEndOffset() {
            return endOffset;
        }

        /** Returns the current level, or -1 after the last. */
        public int getLevel() {
            return level;
        }

        /** Advances by at most {@code maximumCount} levels of the current run, and returns their count. */
        public int skipLevels(int maximumCount) {
            int count = Math.min(maximumCount, remainingCount);
            remainingCount -= count;
            if (remainingCount == 0) {
                readRun();
            }
            return count;
        }

        private void readRun() {
            if (cursor.skip(0) == endOffset) {
                level = -1;
            } else {
                remainingCount = (int) (cursor.readVarint() >>> 1);
                level = page[cursor.skip(1)];
            }
        }
    }
}
