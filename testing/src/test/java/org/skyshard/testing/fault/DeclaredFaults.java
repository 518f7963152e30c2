package org.skyshard.testing.fault;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * The faults that were injected from outside, which the checker then judges as strictly as its own. Each line of the file
 * is {@code KIND NODE,NODE START END}, with Unix times in seconds; END is when the nodes were ready again.
 */
final class DeclaredFaults {
    private static final String FILE_NAME = "declared-faults.txt";

    private DeclaredFaults() {}

    /** Returns the record with the declared faults in place of its own, if the directory declares any. */
    static RunRecord applyDeclarations(RunRecord record, Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return record;
        }
        Instant startTime = Instant.parse(record.summary().startTime());
        List<Fault> faults = Files.readAllLines(file).stream()
                .filter(line -> !line.isBlank())
                .map(line -> parseFault(line, startTime))
                .toList();
        return new RunRecord(record.summary(), record.queries(), record.events(), faults);
    }

    static Fault parseFault(String line, Instant startTime) {
        List<String> fields = Splitter.onPattern("\\s+").splitToList(line.strip());
        if (fields.size() != 4) {
            throw new IllegalArgumentException(
                    "expected KIND NODE,NODE START END in " + FILE_NAME + ", but found '" + line + "'");
        }
        return new Fault(
                Fault.Kind.valueOf(fields.get(0).toUpperCase(Locale.ROOT)),
                Splitter.on(',').splitToList(fields.get(1)),
                toMicros(fields.get(2), startTime),
                toMicros(fields.get(3), startTime),
                "");
    }

    private static long toMicros(String unixSeconds, Instant startTime) {
        return Math.round(Double.parseDouble(unixSeconds) * 1e6) - startTime.toEpochMilli() * 1000;
    }
}
