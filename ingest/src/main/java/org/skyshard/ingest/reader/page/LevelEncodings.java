package org.skyshard.ingest.reader.page;

import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.schema.ColumnSchema;

/** Refuses levels in the deprecated encoding BIT_PACKED, which the library and {@link PageSplitter} would decode as RLE. */
public final class LevelEncodings {
    private LevelEncodings() {}

    /** {@link HardwoodPatches} makes the library call this. */
    public static void checkLevels(ColumnSchema column, DataPageHeader header) {
        checkLevels(
                column,
                header.repetitionLevelEncoding() == Encoding.BIT_PACKED,
                header.definitionLevelEncoding() == Encoding.BIT_PACKED);
    }

    /** Parquet-java and fastparquet declare BIT_PACKED for levels whose maximum is 0, which a page does not store. */
    static void checkLevels(ColumnSchema column, boolean hasPackedRepetitions, boolean hasPackedDefinitions) {
        if (hasPackedRepetitions && column.maxRepetitionLevel() > 0
                || hasPackedDefinitions && column.maxDefinitionLevel() > 0) {
            throw new UnsupportedOperationException(
                    "column " + column.fieldPath()
                            + " has levels in the deprecated encoding BIT_PACKED; rewrite the file with a current Parquet writer");
        }
    }
}
