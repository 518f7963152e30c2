package org.skyshard.ingest.reader;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.ingest.reader.csv.EcsvHeader;
import org.skyshard.ingest.reader.frame.KeywordFrames;
import org.skyshard.ingest.reader.input.TableFile;

/** The units, UCDs and descriptions that Arrow, astropy and the VOParquet convention store in a Parquet file's key-value metadata. */
final class ParquetAnnotations {
    static final String ASTROPY_METADATA_KEY = "table_meta_yaml";
    private static final String ARROW_METADATA_KEY = "ARROW:schema";
    private static final String VOTABLE_METADATA_KEY = "IVOA.VOTable-Parquet.content";

    private ParquetAnnotations() {}

    static List<ColumnSchema> annotateColumns(
            TableFile file, List<ColumnSchema> columns, Map<String, String> metadata) {
        Map<String, ColumnSchema> annotations = new HashMap<>();
        addAnnotations(annotations, metadata.get(ARROW_METADATA_KEY), ArrowDurations::parseColumns);
        addAnnotations(
                annotations,
                metadata.get(ASTROPY_METADATA_KEY),
                yaml -> KeywordFrames.annotateColumns(
                        EcsvHeader.parseKeywords(file, yaml), EcsvHeader.parseColumns(file, yaml)));
        addAnnotations(annotations, metadata.get(VOTABLE_METADATA_KEY), xml -> parseFields(file, xml, columns));
        return columns.stream()
                .map(column -> {
                    ColumnSchema source = annotations.getOrDefault(column.name(), column);
                    return source.geometryType() != null && column.type().isBytes()
                            ? source
                            : source.withGeometryType(null).withType(column.type());
                })
                .toList();
    }

    /** Returns the FIELDs under the names of their columns. XML changes some names, and those that become equal match in order. */
    private static List<ColumnSchema> parseFields(TableFile file, String xml, List<ColumnSchema> columns) {
        TableFile document = TableFile.wrapBytes(xml.getBytes(StandardCharsets.UTF_8), file.name());
        List<ColumnSchema> fields;
        try {
            fields = FormatDetector.detectFormat(document).inspect(document).columns();
        } catch (IOException | RuntimeException e) {
            throw TableFiles.describeFailure(document, e);
        }
        ListMultimap<String, String> names = ArrayListMultimap.create();
        columns.forEach(column -> names.put(normalizeName(column.name()), column.name()));
        List<ColumnSchema> result = new ArrayList<>();
        for (ColumnSchema field : fields) {
            List<String> matches = names.get(normalizeName(field.name()));
            result.add(matches.isEmpty() ? field : field.withName(matches.removeFirst()));
        }
        return result;
    }

    private static String normalizeName(String name) {
        return name.replaceAll("[\\p{Cntrl}\\uFFFD]", " ").strip();
    }

    /** Invalid metadata is ignored, as by every reader of plain Parquet. */
    private static void addAnnotations(
            Map<String, ColumnSchema> annotations,
            @Nullable String text,
            Function<String, List<ColumnSchema>> parseColumns) {
        try {
            if (text != null) {
                parseColumns.apply(text).forEach(column -> annotations.put(column.name(), column));
            }
        } catch (SkyshardException e) {
            if (e.getCode() != ErrorCode.INVALID_INPUT) {
                throw e;
            }
        }
    }
}
