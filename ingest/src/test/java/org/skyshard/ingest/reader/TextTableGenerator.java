package org.skyshard.ingest.reader;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a random table in the layout of a real program, and then edits it as people, Windows and spreadsheets do. */
final class TextTableGenerator {
    /**
     * @param cells the names and then the rows; a NULL is empty
     * @param isOrdinary whether the file must load without options
     */
    record GeneratedFile(String name, String text, List<List<String>> cells, boolean isOrdinary) {}

    private enum Layout {
        PANDAS_CSV(",", "csv"),
        PANDAS_TSV("\t", "tsv"),
        PANDAS_PIPE("|", "txt"),
        PANDAS_SPACE(" ", "txt"),
        PANDAS_TO_STRING("  ", "txt"),
        EXCEL_CSV(",", "csv"),
        EXCEL_SEMICOLON(";", "csv"),
        EXCEL_TEXT("\t", "txt"),
        R_CSV(",", "csv"),
        R_CSV2(";", "csv"),
        R_TABLE(" ", "txt"),
        ASTROPY_BASIC(" ", "txt"),
        ASTROPY_COMMENTED_HEADER(" ", "dat"),
        ASTROPY_NO_HEADER(" ", "dat"),
        ASTROPY_RDB("\t", "rdb"),
        ASTROPY_FIXED_WIDTH(" | ", "txt"),
        ASTROPY_TWO_LINE(" ", "txt"),
        ASTROPY_RST(" ", "rst"),
        STILTS_ASCII(" ", "txt"),
        STILTS_TEXT(" | ", "txt"),
        SOURCE_EXTRACTOR(" ", "cat"),
        VIZIER("\t", "tsv"),
        LEFT_ALIGNED("  ", "txt");

        final String separator;
        final String extension;

        Layout(String separator, String extension) {
            this.separator = separator;
            this.extension = extension;
        }
    }

    /** Forms that have a second plausible reading. */
    private enum Hazard {
        METADATA_COMMENT,
        LEGEND,
        METADATA_ROW,
        MISSING_NAME,
        CONCATENATION,
        OTHER_TABLE,
        SPACED_NAMES,
        NAMED_INDEX,
        LATE_BLANK_CELL,
        TAB_STOPS
    }

    private enum ColumnKind {
        INTEGER("id/source_id/n obs/count/Seq", ""),
        MEASUREMENT("ra/dec/mag/g mag/flux/z/RA (deg)/teff/x/Vmag/Period", ""),
        DESIGNATION(
                "name/obj name/star/host galaxy/Object/main_id",
                "Vega/Deneb/NGC 224/M31/M 33/Alpha Cen/3C 273/Leo I Dwarf/η Car/Barnard's star"),
        CATEGORY("kind/type/band/otype/Class/sp type", "star/galaxy/qso/g/r/red giant/A0V"),
        REMARK("note/refs/bands/comment", "ok/g;r/g;i/Li, X./a,b/very faint source/the \"best\" one");

        final String names;
        final String values;

        ColumnKind(String names, String values) {
            this.names = names;
            this.values = values;
        }
    }

    private static final String TITLES =
            "Targets/My target list/Bright stars/Targets, second run/Table 1: Photometry of the sample/Observed 2024-01-31";

    private final SplittableRandom random;
    private final Layout layout;
    private final List<ColumnKind> kinds = new ArrayList<>();
    private final List<List<String>> cells = new ArrayList<>();

    TextTableGenerator(long seed) {
        random = new SplittableRandom(seed);
        layout = Layout.values()[random.nextInt(Layout.values().length)];
    }

    GeneratedFile generateFile() {
        generateCells();
        List<String> lines = formatLines();
        boolean hasMeasurement = kinds.contains(ColumnKind.MEASUREMENT);
        boolean isWordList = kinds.size() == 1 && !isNumeric(0);
        boolean isDeclared = layout.extension.matches("[ct]sv|rdb") && !layout.separator.equals(";");
        boolean isOrdinary = hasMeasurement
                || isDeclared
                || kinds.size() > 1 && !layout.separator.isBlank()
                || kinds.size() > 1 && layout == Layout.EXCEL_TEXT;
        String emptyRow = layout.name().startsWith("EXCEL") ? layout.separator.repeat(kinds.size() - 1) : "";
        if (random.nextInt(4) == 0) {
            int followingLineCount = random.nextInt(cells.size());
            lines.add(lines.size() - followingLineCount, emptyRow);
            // Above a value of a single column, an empty line may be a NULL.
            isOrdinary &= kinds.size() > 1 || followingLineCount == 0;
        }
        if (random.nextInt(4) == 0
                && !isWordList
                && !isAnyOf(Layout.VIZIER, Layout.SOURCE_EXTRACTOR, Layout.ASTROPY_NO_HEADER)) {
            String title = chooseItem(TITLES);
            lines.addAll(0, random.nextBoolean() ? List.of(emptyRow) : List.of());
            lines.addFirst((layout == Layout.EXCEL_CSV && title.contains(",") ? '"' + title + '"' : title) + emptyRow);
            // A title with a field for each column may be the header.
            int titleFieldCount = title.split(layout.separator.equals(",") ? "," : " ", -1).length;
            isOrdinary &= hasMeasurement
                    && kinds.size() > 1
                    && (titleFieldCount != kinds.size() || !layout.separator.matches(",| +"));
        }
        String lineEnd = random.nextInt(3) == 0 ? "\r\n" : "\n";
        String text = (random.nextInt(5) == 0 ? "\uFEFF" : "")
                + String.join(lineEnd, lines)
                + lineEnd.repeat(random.nextInt(3));
        // Alignment alone cannot always show whether a space is inside a cell.
        isOrdinary &= !isAnyOf(Layout.LEFT_ALIGNED, Layout.PANDAS_TO_STRING)
                || cells.stream().flatMap(List::stream).allMatch(cell -> cell.matches("\\S+"));
        boolean hasHeader = layout != Layout.ASTROPY_NO_HEADER;
        return new GeneratedFile("table." + layout.extension, text, cells, isOrdinary && hasHeader);
    }

    /** Returns a file of measurements with one of the {@link Hazard}s. */
    GeneratedFile generateHazardousFile() {
        Hazard hazard = Hazard.values()[random.nextInt(Hazard.values().length)];
        List<String> names = new ArrayList<>(List.of(chooseItem("id/source_id/Seq/mjd/x")));
        Stream.generate(() -> chooseItem("ra/dec/mag/flux/err/teff/declination/Vmag"))
                .distinct()
                .limit(random.nextInt(1, 5))
                .forEach(names::add);
        cells.add(names);
        int rowCount = hazard == Hazard.LATE_BLANK_CELL ? 230 : random.nextInt(2, 7);
        for (int row = 1; row <= rowCount; row++) {
            List<String> values =
                    new ArrayList<>(List.of(Integer.toString(hazard == Hazard.MISSING_NAME ? row : 7 * row)));
            names.stream().skip(1).forEach(_ -> values.add(generateValue(ColumnKind.MEASUREMENT)));
            cells.add(values);
        }
        String separator =
                hazard == Hazard.SPACED_NAMES || hazard == Hazard.MISSING_NAME || random.nextBoolean() ? "," : " ";
        List<String> lines = new ArrayList<>(Lists.transform(cells, row -> String.join(separator, row)));
        switch (hazard) {
            case METADATA_COMMENT -> {
                lines.set(0, "# " + lines.getFirst());
                lines.add(
                        random.nextInt(2),
                        "# "
                                + chooseItem(
                                        "object_id 12345/name Vega/Object \"SN 2011fe\"/Source ID J1234/Filter V/RA 10.5 Dec 20.25"));
            }
            case LEGEND -> {
                lines.set(0, "# " + lines.getFirst());
                lines.addAll(
                        random.nextInt(2),
                        random.nextBoolean()
                                ? List.of("# 0 good", "# 1 saturated", "# 2 blended")
                                : List.of("# 1 Magnitudes are AB", "# 2 Positions are J2000"));
            }
            case METADATA_ROW ->
                lines.addFirst(chooseItem("Name Vega/ID 12345/Object Vega").replace(" ", separator));
            case MISSING_NAME -> {
                // Under another first name, such as x, the numbers are R's row names.
                names.set(0, chooseItem("id/source_id/Seq"));
                lines.set(0, String.join(separator, names.subList(0, names.size() - 1)));
            }
            case CONCATENATION -> {
                String prefix = random.nextBoolean() ? "# " : "";
                lines.set(0, prefix + lines.getFirst());
                boolean isReordered = random.nextBoolean();
                UnaryOperator<List<String>> reorder = row -> isReordered ? row.reversed() : row;
                lines.add(prefix + String.join(separator, reorder.apply(names)));
                lines.add(String.join(separator, reorder.apply(cells.get(1))));
                cells.add(cells.get(1));
            }
            case OTHER_TABLE -> {
                // No reading has all rows under their own names, so only a refusal is correct.
                String prefix = chooseItem("# /");
                int columnCount = random.nextInt(2, 6);
                lines.set(0, prefix + lines.getFirst());
                lines.add(prefix
                        + String.join(
                                separator,
                                List.of("time", "ccd", "visit", "airmass", "seeing")
                                        .subList(0, columnCount)));
                for (int row = random.nextInt(1, 9); row > 0; row--) {
                    lines.add(Stream.generate(() -> generateValue(ColumnKind.INTEGER))
                            .limit(columnCount)
                            .collect(Collectors.joining(separator)));
                }
                cells.add(List.of());
            }
            case SPACED_NAMES -> lines.set(0, chooseItem("# /") + String.join(" ", names));
            case NAMED_INDEX -> {
                lines = alignCells();
                lines.set(
                        0,
                        lines.getFirst()
                                .replaceFirst(
                                        names.getFirst(),
                                        " ".repeat(names.getFirst().length())));
                lines.add(1, Strings.padEnd(names.getFirst(), lines.getFirst().length(), ' '));
            }
            case LATE_BLANK_CELL -> {
                cells.get(220).set(random.nextInt(1, names.size()), "");
                lines = alignCells();
            }
            case TAB_STOPS -> lines = cells.stream().map(this::alignAtTabStops).toList();
        }
        return new GeneratedFile(
                lines.getLast().contains(",") ? "table.csv" : "table.txt",
                String.join("\n", lines) + "\n",
                cells,
                false);
    }

    private int getWidth(int column) {
        return cells.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
    }

    private List<String> alignCells() {
        List<Integer> widths = IntStream.range(0, cells.getFirst().size())
                .mapToObj(this::getWidth)
                .toList();
        return cells.stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(column -> column == 0
                                ? Strings.padEnd(row.get(0), widths.get(0), ' ')
                                : Strings.padStart(row.get(column), widths.get(column), ' '))
                        .collect(Collectors.joining("  ")))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private String alignAtTabStops(List<String> row) {
        return IntStream.range(0, row.size())
                .mapToObj(column -> row.get(column)
                        + "\t".repeat(getWidth(column) / 8 + 1 - row.get(column).length() / 8))
                .collect(Collectors.joining())
                .strip();
    }

    private void generateCells() {
        Map<String, ColumnKind> columns = new LinkedHashMap<>();
        boolean hasIndex = layout.name().matches("(PANDAS|R)_.*") && random.nextBoolean();
        if (hasIndex) {
            columns.put("col1", ColumnKind.INTEGER);
        }
        for (int count = 1 + random.nextInt(6); count > 0; count--) {
            boolean isMeasurement = random.nextInt(3) == 0
                    || layout == Layout.SOURCE_EXTRACTOR
                    || layout == Layout.ASTROPY_NO_HEADER && count == 1;
            ColumnKind kind = isMeasurement
                    ? ColumnKind.MEASUREMENT
                    : ColumnKind.values()[random.nextInt(ColumnKind.values().length)];
            String name = chooseItem(kind.names);
            columns.put(
                    isAnyOf(Layout.STILTS_ASCII, Layout.SOURCE_EXTRACTOR, Layout.VIZIER)
                            ? name.replace(' ', '_')
                            : name,
                    kind);
        }
        kinds.addAll(columns.values());
        cells.add(List.copyOf(columns.keySet()));
        boolean hasNulls = random.nextInt(3) == 0 && layout != Layout.SOURCE_EXTRACTOR;
        int rowCount = random.nextInt(100) == 0 ? 300 : 1 + random.nextInt(8);
        int completeRowIndex = random.nextInt(Math.min(8, rowCount));
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            List<String> row = new ArrayList<>();
            int populatedColumn = random.nextInt(kinds.size());
            for (ColumnKind kind : kinds) {
                boolean isNull = hasNulls
                        && rowIndex != completeRowIndex
                        && row.size() != populatedColumn
                        && random.nextInt(4) == 0;
                row.add(isNull ? "" : generateValue(kind));
            }
            if (hasIndex) {
                row.set(0, Integer.toString(isWrittenByR() ? rowIndex + 1 : rowIndex));
            }
            cells.add(row);
        }
    }

    private String generateValue(ColumnKind kind) {
        return switch (kind) {
            case INTEGER -> Integer.toString(random.nextInt(random.nextBoolean() ? 10 : 100_000));
            case MEASUREMENT ->
                String.format(
                        Locale.ROOT,
                        "%d.%s%d",
                        random.nextInt(-90, 360),
                        random.nextBoolean() ? "" : "025",
                        random.nextInt(1, 10));
            case DESIGNATION, CATEGORY, REMARK -> chooseItem(kind.values);
        };
    }

    private List<String> formatLines() {
        int[] widths = IntStream.range(0, kinds.size())
                .map(column -> IntStream.range(0, cells.size())
                        .map(row -> formatCell(row, column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        List<String> lines = new ArrayList<>();
        IntStream.range(0, cells.size())
                .forEach(row -> lines.add(joinFields(column -> {
                    String cell = formatCell(row, column);
                    String padding = " ".repeat(widths[column] - cell.length());
                    return switch (layout) {
                        case PANDAS_TO_STRING, ASTROPY_FIXED_WIDTH, ASTROPY_TWO_LINE, ASTROPY_RST, SOURCE_EXTRACTOR ->
                            padding + cell;
                        case STILTS_ASCII, STILTS_TEXT, LEFT_ALIGNED, VIZIER -> cell + padding;
                        default -> cell;
                    };
                })));
        addHeaderLines(lines, joinFields(column -> "-".repeat(widths[column])));
        return lines;
    }

    private void addHeaderLines(List<String> lines, String rule) {
        switch (layout) {
            case R_TABLE -> lines.set(0, lines.getFirst().replaceFirst("^\"\" ", ""));
            case ASTROPY_COMMENTED_HEADER -> lines.set(0, "# " + lines.getFirst());
            case ASTROPY_NO_HEADER -> lines.removeFirst();
            case ASTROPY_RDB -> lines.add(1, joinFields(column -> isNumeric(column) ? "N" : "S"));
            case ASTROPY_FIXED_WIDTH -> lines.replaceAll(line -> "| " + line + " |");
            case ASTROPY_TWO_LINE -> lines.add(1, rule);
            case ASTROPY_RST -> addBorders(lines, rule.replace('-', '='));
            case STILTS_ASCII -> {
                lines.replaceAll(line -> "  " + line);
                lines.set(0, "#" + lines.getFirst().substring(1));
            }
            case STILTS_TEXT -> {
                lines.replaceAll(line -> "| " + line + " |");
                addBorders(lines, "+-" + rule.replace(" | ", "-+-") + "-+");
            }
            case SOURCE_EXTRACTOR -> {
                lines.removeFirst();
                for (int column = 0; column < kinds.size(); column++) {
                    lines.add(
                            column,
                            "#   " + (column + 1) + " " + cells.getFirst().get(column) + "   Measured value");
                }
            }
            case VIZIER -> {
                lines.addAll(1, List.of(joinFields(column -> isNumeric(column) ? chooseItem("deg/ /ct") : " "), rule));
                lines.addAll(0, List.of("#RESOURCE=yCat_1", "#Name: X/1", "#Table\tX_1_stars:", ""));
            }
            default -> {}
        }
    }

    private static void addBorders(List<String> lines, String border) {
        lines.add(1, border);
        lines.addFirst(border);
        lines.add(border);
    }

    private String formatCell(int row, int column) {
        String cell = cells.get(row).get(column).replace("col1", "");
        boolean isRowName = isWrittenByR() && cells.getFirst().get(column).equals("col1");
        if (row > 0 && isNumeric(column) && !cell.isEmpty() && !isRowName) {
            return layout.separator.equals(";") ? cell.replace('.', ',') : cell;
        }
        if (row > 0 && cell.isEmpty() && (isWrittenByR() || layout == Layout.PANDAS_TO_STRING)) {
            return isWrittenByR() ? "NA" : "NaN";
        }
        boolean isQuoted = switch (layout) {
            case R_CSV, R_CSV2, R_TABLE -> true;
            case PANDAS_TO_STRING,
                    ASTROPY_FIXED_WIDTH,
                    ASTROPY_TWO_LINE,
                    ASTROPY_RST,
                    STILTS_TEXT,
                    VIZIER,
                    LEFT_ALIGNED -> false;
            default ->
                cell.contains(layout.separator)
                        || cell.contains("\"")
                        || cell.isEmpty() && layout.separator.equals(" ") && layout != Layout.PANDAS_SPACE;
        };
        return isQuoted
                ? '"' + cell.replace("\"", isAnyOf(Layout.R_TABLE, Layout.STILTS_ASCII) ? "\\\"" : "\"\"") + '"'
                : cell;
    }

    private String joinFields(IntFunction<String> formatField) {
        return IntStream.range(0, kinds.size()).mapToObj(formatField).collect(Collectors.joining(layout.separator));
    }

    private boolean isNumeric(int column) {
        return kinds.get(column).values.isEmpty();
    }

    private boolean isWrittenByR() {
        return isAnyOf(Layout.R_CSV, Layout.R_CSV2, Layout.R_TABLE);
    }

    private boolean isAnyOf(Layout... layouts) {
        return List.of(layouts).contains(layout);
    }

    /** Slashes separate {@code items}. */
    private String chooseItem(String items) {
        String[] choices = items.split("/", -1);
        return choices[random.nextInt(choices.length)];
    }
}
