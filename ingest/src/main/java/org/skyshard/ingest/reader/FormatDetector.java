package org.skyshard.ingest.reader;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.skyshard.ingest.reader.input.ColumnSelection;
import org.skyshard.ingest.reader.input.ReadOptions.Format;
import org.skyshard.ingest.reader.input.TableFile;

/** Selects a file's reader by the option {@code format}, or else by its contents. */
final class FormatDetector {
    /** Enough for the title and authors of a machine-readable table. */
    private static final int PREFIX_BYTES = 1 << 16;

    /** Excludes byte order marks and the zero bytes of UTF-16. */
    private static final CharMatcher ASCII_TEXT = CharMatcher.inRange('\t', '~');

    private static final List<Format> BINARY_FORMATS = List.of(Format.PARQUET, Format.FITS);

    private FormatDetector() {}

    static TableFormat detectFormat(TableFile file) throws IOException {
        String prefix;
        try (InputStream stream = file.openStream()) {
            prefix = new String(stream.readNBytes(PREFIX_BYTES), StandardCharsets.ISO_8859_1);
        }
        Format declared = file.options().format();
        Format binary =
                prefix.startsWith("PAR1") ? Format.PARQUET : prefix.startsWith("SIMPLE  =") ? Format.FITS : null;
        if (binary == null) {
            UnsupportedBinaryFormats.checkSupported(file, prefix);
        }
        if (declared != null && declared != binary && (binary != null || BINARY_FORMATS.contains(declared))) {
            throw file.createError("the option format is " + declared.getOptionValue() + ", but the file "
                    + (binary == null ? "lacks that format's signature" : "has the format " + binary.getOptionValue()));
        }
        String text = binary == null ? ASCII_TEXT.retainFrom(prefix) : "";
        Format format = binary != null ? binary : declared != null ? declared : detectTextFormat(file, text);
        boolean isNested = !file.selection().nestedColumn().isEmpty();
        if (isNested && format != Format.PARQUET) {
            throw file.createError("nested_column applies only to Parquet files" + ColumnSelection.FLAT_FILE_HINT);
        }
        TableFormat reader = switch (format) {
            case PARQUET -> isNested ? new NestedParquetFormat() : new ParquetFormat();
            case FITS -> FitsFormat.detectFormat(file);
            case VOTABLE -> new VoTableFormat();
            case ECSV -> new EcsvFormat();
            case IPAC -> IpacFormat.isIpac(file) ? new IpacFormat() : null;
            case MRT -> MrtFormat.detectFormat(file, text);
            case null, default -> new CsvFormat();
        };
        if (reader == null) {
            throw file.createError("the option format selects " + format + ", but the file has no such header");
        }
        if (!(reader instanceof CsvFormat)) {
            List<String> keys =
                    new ArrayList<>(file.options().formatScalarOptions().keySet());
            keys.remove("format");
            if (!keys.isEmpty() || !file.options().columnNames().isEmpty()) {
                throw file.createError("the option " + (keys.isEmpty() ? "column_names" : keys.getFirst())
                        + " applies only to delimited text, but the file has the format " + format);
            }
        }
        return reader;
    }

    /** Returns null for delimited text. */
    private static @Nullable Format detectTextFormat(TableFile file, String prefix) throws IOException {
        String text = CharMatcher.inRange('!', '~').retainFrom(prefix);
        if (text.startsWith("#%ECSV")) {
            return Format.ECSV;
        }
        if ((text.startsWith("\\") || text.startsWith("|")) && IpacFormat.isIpac(file)) {
            return Format.IPAC;
        }
        // A VOTable may quote a byte-by-byte description, and a CDS row may start with the limit flag "<".
        if (!text.contains("<VOTABLE") && MrtFormat.detectFormat(file, prefix) != null) {
            return Format.MRT;
        }
        return text.startsWith("<") ? Format.VOTABLE : null;
    }
}
