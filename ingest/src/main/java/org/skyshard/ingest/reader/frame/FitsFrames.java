package org.skyshard.ingest.reader.frame;

import com.google.common.base.Splitter;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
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
            TableFile file, FitsHeader header, int extensionIndex, long dataOffset, List<ColumnSchema> fileColumns) {
        try (InputStream stream = file.openStream()) {
            FitsHeader primary = FitsUtil.readHeader(stream);
            FrameKeywords tableKeywords = findTableKeywords(header, primary);
            List<ColumnSchema> columns = new ArrayList<>(fileColumns);
            Map<Integer, FrameName> columnFrames = new HashMap<>();
            for (int number = 1; header.getValue("TFORM" + number) != null; number++) {
                FrameKeywords keywords = FrameKeywords.parseKeywords(
                        getText(header, "RADE" + number),
                        getText(header, "EQUI" + number),
                        KeywordFrames.formatDate(getText(header, "MJDOB" + number)));
                FrameName frame = keywords.toFrame() == null
                        ? null
                        : keywords.inheritFrom(tableKeywords).toFrame();
                String utype = getText(header, "TUTYP" + number);
                int index = frame == null && utype.isEmpty()
                        ? -1
                        : ColumnNames.getNames(columns).indexOf(getText(header, "TTYPE" + number));
                if (frame != null && index >= 0) {
                    columnFrames.put(index, frame);
                } else if (index >= 0) {
                    columns.set(index, FrameDeclarations.applyUtype(columns.get(index), utype));
                }
            }
            // STILTS's default format, FITS-plus, has a VOTable with a TABLE for each extension in place of an image.
            List<ColumnSchema> described = Boolean.TRUE.equals(primary.getBooleanValue("VOTMETA"))
                    ? VoTableFrames.annotateFromDocument(
                            ByteStreams.limit(stream, primary.getRequiredLongValue("NAXIS1")),
                            extensionIndex - 1,
                            columns)
                    : columns;
            return new FrameDeclarations(columnFrames, tableKeywords.toFrame())
                    .annotateColumns(EcsvHeader.annotateSkyCoordinates(
                            file, readAstropyYaml(file, header, dataOffset), described));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * With {@code INHERIT = T}, each keyword of the primary header is a default (FITS 4.0, appendix K). Without INHERIT, a primary header
     * that has no image describes a table that states no frame. If a partial frame may or may not inherit, it cannot be converted.
     */
    private static FrameKeywords findTableKeywords(FitsHeader header, FitsHeader primary) throws IOException {
        FrameKeywords own = KeywordFrames.readKeywords(keyword -> getText(header, keyword), true);
        Boolean inherits = header.getBooleanValue("INHERIT");
        if (inherits == null ? primary.getDataByteCount() > 0 : !inherits) {
            return own;
        }
        FrameKeywords defaults = KeywordFrames.readKeywords(keyword -> getText(primary, keyword), true);
        FrameKeywords merged = own.addDefaults(defaults);
        FrameName ownFrame = own.toFrame();
        FrameName mergedFrame = merged.toFrame();
        boolean isContradicted = own.contradicts(defaults);
        if (ownFrame == null || mergedFrame == null || (inherits != null && !isContradicted)) {
            return merged;
        }
        boolean isUnaffected =
                (ownFrame.system().equals(mergedFrame.system()) && ownFrame.equinox() == mergedFrame.equinox())
                        || (ownFrame.isAlignedWithIcrs() && mergedFrame.isAlignedWithIcrs());
        return isUnaffected || (inherits == null && isContradicted)
                ? own
                : new FrameKeywords(ownFrame + " or " + mergedFrame, "", "");
    }

    private static String getText(FitsHeader header, String keyword) {
        return Objects.toString(header.getValue(keyword), "").strip();
    }

    /** Reads the cards again, because STIL removes the indentation of comments. */
    private static String readAstropyYaml(TableFile file, FitsHeader header, long dataOffset) throws IOException {
        if (Arrays.stream(header.getCards())
                .noneMatch(card -> String.valueOf(card.getComment()).matches(".*(SkyCoord|builtin_frames).*"))) {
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
