package org.skyshard.common.schema;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.DataType;

/** The table of the IVOA's data model ObsCore 1.1. */
public final class ObsCore {
    /** A column as the standard and its errata define it. */
    public record Definition(DataType type, String unit, String ucd, String utype) {}

    private static final Map<String, Definition> DEFINITIONS = readDefinitions();

    private ObsCore() {}

    public static boolean isObsCore(String qualifiedTableName) {
        return qualifiedTableName.equalsIgnoreCase("ivoa.ObsCore");
    }

    public static @Nullable Definition findDefinition(String columnName) {
        return DEFINITIONS.get(columnName.toLowerCase(Locale.ROOT));
    }

    /** Returns the utype of a column of any table that has the standard's name, unit and UCD; otherwise an empty string. */
    public static String findUtype(ColumnSchema column) {
        Definition definition = column.ucd().isEmpty() ? null : findDefinition(column.name());
        return definition != null
                        && definition.ucd().equals(column.ucd())
                        && definition.unit().equals(column.unit())
                ? definition.utype()
                : "";
    }

    private static Map<String, Definition> readDefinitions() {
        try {
            return Resources.readLines(Resources.getResource(ObsCore.class, "obscore.csv"), StandardCharsets.UTF_8)
                    .stream()
                    .skip(1)
                    .map(line -> Splitter.on(',').splitToList(line))
                    .collect(Collectors.toMap(
                            List::getFirst,
                            fields -> new Definition(
                                    DataType.valueOf(fields.get(1)),
                                    fields.get(2),
                                    fields.get(3),
                                    "obscore:" + fields.get(4))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
