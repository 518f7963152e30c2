package org.skyshard.ingest.reader.frame;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.sky.FrameName;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.TableFile;

/** Reads the equatorial frames in the {@code #Coosys} and {@code #Column} comments of VizieR's delimited text. */
public final class VizierFrames {
    private VizierFrames() {}

    /** {@code #Coosys} names no columns, so it applies only if no column's explanation states an equinox. */
    public static List<ColumnSchema> annotateColumns(TableFile file, List<ColumnSchema> columns) throws IOException {
        Set<FrameName> frames = new LinkedHashSet<>();
        Map<String, String> explanations = new HashMap<>();
        Set<String> names = Set.copyOf(ColumnNames.getNames(columns));
        try (BufferedReader reader = new BufferedReader(file.openText())) {
            for (String line; (line = reader.readLine()) != null && (line.isBlank() || line.startsWith("#")); ) {
                List<String> fields = Splitter.on('\t').trimResults().limit(5).splitToList(line);
                if (fields.size() > 2 && fields.getFirst().equals("#Coosys")) {
                    frames.add(FrameName.parse(fields.get(2)));
                } else if (fields.size() > 3 && fields.getFirst().equals("#Column") && names.contains(fields.get(1))) {
                    explanations.put(fields.get(1), fields.get(3));
                }
            }
        }
        frames.removeIf(frame -> !frame.isEquatorial());
        if (frames.isEmpty() && explanations.isEmpty()) {
            return columns;
        }
        List<ColumnSchema> explained = KeywordFrames.annotateExplanations(columns.stream()
                .map(column -> column.withAnnotations(column.unit(), "", explanations.getOrDefault(column.name(), "")))
                .toList());
        if (explained.stream().allMatch(column -> column.coordinate() == null)) {
            explained =
                    new FrameDeclarations(Map.of(), FrameDeclarations.combineFrames(frames)).annotateColumns(explained);
        }
        return Streams.zip(
                        columns.stream(),
                        explained.stream(),
                        (column, source) -> column.withCoordinate(source.coordinate()))
                .toList();
    }
}
