package org.skyshard.tap.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.coordinator.api.QueryResult;
import org.skyshard.coordinator.protocol.OutputColumn;

/** The values of RESPONSEFORMAT. Media types that name the same encoding are separate, because each is echoed. */
public enum ResultFormat {
    VOTABLE("application/x-votable+xml", "vot", "votable"),
    VOTABLE_BINARY2("application/x-votable+xml;serialization=BINARY2", "vot", "votable/b2"),
    VOTABLE_TABLEDATA("application/x-votable+xml;serialization=TABLEDATA", "vot", "votable/td", "votable_plain"),
    VOTABLE_XML("text/xml", "xml"),
    CSV("text/csv;header=present", "csv", "csv"),
    TSV("text/tab-separated-values", "tsv", "tsv"),
    FITS("application/fits", "fits", "fits"),
    PARQUET("application/vnd.apache.parquet", "parquet", "parquet"),
    ARROW("application/vnd.apache.arrow.stream", "arrows", "arrow");

    private static final Map<String, ResultFormat> FORMATS_BY_NAME = new HashMap<>(Map.of("text/csv", CSV));

    static {
        for (ResultFormat format : values()) {
            FORMATS_BY_NAME.put(normalizeName(format.mediaType), format);
            format.aliases.forEach(alias -> FORMATS_BY_NAME.put(alias, format));
        }
    }

    private final String mediaType;
    private final String fileExtension;

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> aliases;

    ResultFormat(String mediaType, String fileExtension, String... aliases) {
        this.mediaType = mediaType;
        this.fileExtension = fileExtension;
        this.aliases = List.of(aliases);
    }

    /** Returns the format with this alias or media type; VOTable for null. */
    public static ResultFormat parseName(@Nullable String name) {
        ResultFormat format = name == null ? VOTABLE : FORMATS_BY_NAME.get(name);
        if (format == null && name != null) {
            format = FORMATS_BY_NAME.get(normalizeName(name));
        }
        if (format == null) {
            throw new SkyshardException(
                    ErrorCode.INVALID_INPUT,
                    "unsupported RESPONSEFORMAT '" + name
                            + "': use votable, votable/td, csv, tsv, fits, parquet or arrow");
        }
        return format;
    }

    /** Returns the first format whose files have this extension. */
    public static Optional<ResultFormat> findByExtension(String extension) {
        return Arrays.stream(values())
                .filter(format -> format.fileExtension.equals(extension))
                .findFirst();
    }

    /** Also removes plus signs, which arrive as spaces when a client does not escape them. */
    private static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[\\s+\"]", "").replace(";charset=utf-8", "");
    }

    public String getMediaType() {
        return mediaType;
    }

    /** Returns the media type with its character set, where the format cannot declare one itself. */
    public String getContentType() {
        return this == CSV || this == TSV ? mediaType + ";charset=utf-8" : mediaType;
    }

    public String getFileExtension() {
        return fileExtension;
    }

    public List<String> getAliases() {
        return aliases;
    }

    /** {@code knownColumns} is empty, or from {@link ResultEncoder#describeColumns}. */
    ResultEncoder createEncoder(QueryResult result, List<OutputColumn> knownColumns, OutputBuffer output)
            throws IOException {
        return switch (this) {
            case VOTABLE, VOTABLE_BINARY2, VOTABLE_XML -> new Binary2Encoder(result, knownColumns, output);
            case VOTABLE_TABLEDATA -> new TableDataEncoder(result, knownColumns, output);
            case CSV -> new DelimitedEncoder(result.getColumns(), ',', output);
            case TSV -> new DelimitedEncoder(result.getColumns(), '\t', output);
            case FITS -> new FitsEncoder(result, knownColumns, output);
            case PARQUET -> new ParquetEncoder(result, output);
            case ARROW -> new ArrowEncoder(result, output);
        };
    }
}
