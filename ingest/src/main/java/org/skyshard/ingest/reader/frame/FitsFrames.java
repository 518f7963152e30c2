package org.skyshard.ingest.reader.frame;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.schema.ColumnSchema;
import org.skyshard.common.sky.FrameName;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.csv.EcsvHeader;
import org.skyshard.ingest.reader.input.TableFile;
import uk.ac.starlink.fits.FitsHeader;
import uk.ac.starlink.fits.FitsUtil;

/** Reads the frames of a FITS table's header: the keywords of FITS 4.0, section 8.3 and table 22, and astropy's SkyCoord columns. */
public final class FitsFrames {
    /** Astropy splits a line of YAML into cards of this many characters, and appends a backslash to all but the last. */
    private static final int YAML_CARD_LENGTH = 70;

    private FitsFrames() {}

    /** {@code header} ends at {@code dataOffset} in the decompressed file. */
    public static List<ColumnSchema> annotateColumns(
            TableFile file, FitsHeader header, long dataOffset, List<ColumnSchema> columns) {
        Map<Integer, FrameName> columnFrames = new HashMap<>();
        for (int number = 1; header.getValue("TFORM" + number) != null; number++) {
            FrameName frame = findFrame(
                    getText(header, "RADE" + number),
                    getText(header, "EQUI" + number),
                    header.getDoubleValue("MJDOB" + number));
            int index = frame == null ? -1 : ColumnNames.getNames(columns).indexOf(getText(header, "TTYPE" + number));
            if (frame != null && index >= 0) {
                columnFrames.put(index, frame);
            }
        }
        try {
            FrameName tableFrame = findHeaderFrame(header);
            return new FrameDeclarations(columnFrames, tableFrame != null ? tableFrame : findPrimaryFrame(file))
                    .annotateColumns(EcsvHeader.annotateSkyCoordinates(
                            file, readAstropyYaml(file, header, dataOffset), columns));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The keywords of a primary header that has an image describe only that image. */
    private static @Nullable FrameName findPrimaryFrame(TableFile file) throws IOException {
        try (InputStream stream = file.openStream()) {
            FitsHeader primary = FitsUtil.readHeader(stream);
            return primary.getDataByteCount() == 0 ? findHeaderFrame(primary) : null;
        }
    }

    private static @Nullable FrameName findHeaderFrame(FitsHeader header) {
        return findFrame(
                getText(header, "RADESYS", "RADECSYS"), getText(header, "EQUINOX"), header.getDoubleValue("MJD-OBS"));
    }

    /** Without a system, an equinox before 1984 means FK4, and a later one FK5. An equinox of 0 is a placeholder. */
    private static @Nullable FrameName findFrame(String system, String equinoxText, @Nullable Double observationDate) {
        String equinox = equinoxText.matches("(?i)[BJ]?[12]\\d{3}.*") ? equinoxText : "";
        if (system.isEmpty() && equinox.isEmpty()) {
            return null;
        }
        boolean isBesselian = equinox.startsWith("B") || equinox.compareTo("1984") < 0;
        return FrameName.create(
                !system.isEmpty() ? system : isBesselian ? "FK4" : "FK5",
                equinox,
                observationDate == null ? "" : FrameName.formatModifiedJulianDate(observationDate));
    }

    private static String getText(FitsHeader header, String... keywords) {
        return Arrays.stream(keywords)
                .map(keyword -> Objects.toString(header.getValue(keyword), "").strip())
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
    }

    /** Reads the cards again, because STIL removes the indentation of comments. */
    private static String readAstropyYaml(TableFile file, FitsHeader header, long dataOffset) throws IOException {
        if (Arrays.stream(header.getCards())
                .noneMatch(card -> String.valueOf(card.getComment()).contains("SkyCoord"))) {
            return "";
        }
        String cards;
        try (InputStream stream = file.openStream()) {
            stream.skipNBytes(dataOffset - header.getHeaderByteCount());
            cards = new String(
                    stream.readNBytes(Math.toIntExact(header.getHeaderByteCount())), StandardCharsets.US_ASCII);
        }
        return Splitter.fixedLength(FitsUtil.CARD_LENG)
                .splitToStream(cards)
                .filter(card -> card.startsWith("COMMENT "))
                .map(card -> card.substring("COMMENT ".length()).stripTrailing())
                .dropWhile(line -> !line.endsWith("--BEGIN-ASTROPY-SERIALIZED-COLUMNS--"))
                .skip(1)
                .takeWhile(line -> !line.endsWith("--END-ASTROPY-SERIALIZED-COLUMNS--"))
                .map(line -> line.length() > YAML_CARD_LENGTH ? line.substring(0, YAML_CARD_LENGTH) : line + "\n")
                .collect(Collectors.joining());
    }
}
