package org.skyshard.ingest.reader;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import org.skyshard.ingest.reader.input.TableFile;
import uk.ac.starlink.table.TableSink;
import uk.ac.starlink.table.formats.ErrorMode;
import uk.ac.starlink.table.formats.MrtTableBuilder;

/** The machine-readable tables of the AAS journals. */
final class MrtFormat extends StilFormat {
    private static final int MAXIMUM_TITLE_LINE_COUNT = 200;
    private static final int MAXIMUM_HEADER_BYTES = 1 << 20;

    static boolean isMrt(TableFile file) throws IOException {
        try (BufferedReader text = new BufferedReader(file.openText())) {
            return text.lines()
                    .limit(MAXIMUM_TITLE_LINE_COUNT)
                    .anyMatch(line -> line.startsWith("Byte-by-byte Description"));
        }
    }

    @Override
    void streamTable(TableFile file, InputStream stream, TableSink sink) throws IOException {
        MrtTableBuilder builder = new MrtTableBuilder();
        builder.setErrorMode(ErrorMode.FAIL);
        // STIL takes astropy's empty section of notes for data.
        String start = new String(stream.readNBytes(MAXIMUM_HEADER_BYTES), StandardCharsets.ISO_8859_1)
                .replaceFirst("(?m)^Notes:\\R-+\\R", "");
        builder.streamStarTable(
                new SequenceInputStream(new ByteArrayInputStream(start.getBytes(StandardCharsets.ISO_8859_1)), stream),
                sink,
                null);
    }
}
