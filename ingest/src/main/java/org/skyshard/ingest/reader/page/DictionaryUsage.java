package org.skyshard.ingest.reader.page;

/**
 * Finds the highest density of referenced dictionary bytes, or of list elements, in a column. The rows are cut into windows, each of which ends when it
 * exceeds {@code windowBytes} without its longest row. That row is in some batch, whatever the batch size.
 */
final class DictionaryUsage {
    private final long windowBytes;
    private long peakRowBytes;
    private long rowCount;
    private long byteCount;
    private long longestRowBytes;
    private long currentRowBytes;

    DictionaryUsage(long windowBytes) {
        this.windowBytes = windowBytes;
    }

    void startRow() {
        closeFullWindow();
        currentRowBytes = 0;
        rowCount++;
    }

    void addValue(int valueBytes) {
        byteCount += valueBytes;
        currentRowBytes += valueBytes;
        longestRowBytes = Math.max(longestRowBytes, currentRowBytes);
    }

    /** Returns the highest mean row size of a full window, or 0 if there is none. */
    long computePeakRowBytes() {
        closeFullWindow();
        return peakRowBytes;
    }

    private void closeFullWindow() {
        if (rowCount > 0 && byteCount - longestRowBytes > windowBytes) {
            peakRowBytes = Math.max(peakRowBytes, Math.ceilDiv(byteCount, rowCount));
            rowCount = 0;
            byteCount = 0;
            longestRowBytes = 0;
        }
    }
}
