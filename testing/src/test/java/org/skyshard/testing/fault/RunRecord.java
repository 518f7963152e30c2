package org.skyshard.testing.fault;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Everything that the checker needs. A directory holds it as JSON lines, in one file for each component.
 *
 * @param events in no particular order
 */
record RunRecord(RunRecord.Summary summary, List<Query> queries, List<Event> events, List<Fault> faults) {
    static final int FORMAT_VERSION = 1;
    static final String SUMMARY_FILE = "summary.json";
    static final String QUERY_FILE = "queries.jsonl";
    static final String EVENT_FILE = "events.jsonl";
    static final String FAULT_FILE = "faults.jsonl";
    static final ObjectMapper JSON = new ObjectMapper();

    /**
     * Facts about the whole run.
     *
     * @param startTime the wall-clock time of microsecond 0, for comparison with logs
     * @param auditStartMicros when the final reading of every job began, with all faults over
     */
    record Summary(int formatVersion, Generations generations, String startTime, long auditStartMicros) {
        Summary {
            if (formatVersion != FORMAT_VERSION) {
                throw new IllegalArgumentException("formatVersion=" + formatVersion + ", expected=" + FORMAT_VERSION);
            }
        }
    }

    static RunRecord readRecord(Path directory) throws IOException {
        return new RunRecord(
                readLines(directory.resolve(SUMMARY_FILE), Summary.class).getFirst(),
                readLines(directory.resolve(QUERY_FILE), Query.class),
                readLines(directory.resolve(EVENT_FILE), Event.class),
                readLines(directory.resolve(FAULT_FILE), Fault.class));
    }

    static <T> List<T> readLines(Path file, Class<T> type) throws IOException {
        return JSON.readerFor(type).<T>readValues(file.toFile()).readAll();
    }

    static void writeLines(Path file, List<?> values) throws IOException {
        try (BufferedWriter writer = Files.newBufferedWriter(file)) {
            for (Object value : values) {
                writer.write(JSON.writeValueAsString(value) + "\n");
            }
        }
    }

    List<Event> listEvents(Request.Operation operation) {
        return events.stream()
                .filter(event -> event.getOperation() == operation)
                .toList();
    }

    /** Returns the faults that overlap the interval or ended less than {@code marginMicros} before it. */
    List<Fault> listFaults(long startMicros, long endMicros, long marginMicros) {
        return faults.stream()
                .filter(fault -> fault.startMicros() <= endMicros && startMicros <= fault.endMicros() + marginMicros)
                .toList();
    }
}
