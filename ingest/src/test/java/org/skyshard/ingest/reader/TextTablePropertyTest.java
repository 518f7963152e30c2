package org.skyshard.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.skyshard.common.SkyshardException;
import org.skyshard.ingest.reader.TextTableGenerator.GeneratedFile;
import org.skyshard.ingest.reader.column.ColumnNames;
import org.skyshard.ingest.reader.input.ReadOptions;
import org.skyshard.ingest.reader.input.TableFile;

/** For a long run, set {@code -Dskyshard.textTables=100000}, and {@code -Dskyshard.textTableSeed} for other files. */
class TextTablePropertyTest {
    private enum Outcome {
        LOADED,
        LOADED_WITH_SUGGESTED_OPTIONS,
        REFUSED,
        ORDINARY_FILE_REFUSED,
        MISREAD
    }

    private static final Pattern SUGGESTED_OPTIONS = Pattern.compile("[a-z_]+=\\w+( [a-z_]+=\\w+)*");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void misreadsNoFileAndRefusesNoOrdinaryOne(boolean isHazardous) {
        long firstSeed = Long.getLong("skyshard.textTableSeed", 0);
        Map<Outcome, Integer> counts = new TreeMap<>();
        List<String> failures = new ArrayList<>();
        for (long seed = firstSeed; seed < firstSeed + Long.getLong("skyshard.textTables", 2000); seed++) {
            TextTableGenerator generator = new TextTableGenerator(seed);
            GeneratedFile file = isHazardous ? generator.generateHazardousFile() : generator.generateFile();
            Outcome outcome;
            Object result;
            try {
                result = readCells(file, ReadOptions.NONE);
                outcome = result.equals(file.cells()) ? Outcome.LOADED : Outcome.MISREAD;
            } catch (SkyshardException e) {
                result = String.valueOf(e.getMessage());
                outcome = file.isOrdinary()
                        ? Outcome.ORDINARY_FILE_REFUSED
                        : retryWithSuggestedOptions(file, result.toString());
            }
            counts.merge(outcome, 1, Integer::sum);
            if (outcome == Outcome.MISREAD || outcome == Outcome.ORDINARY_FILE_REFUSED) {
                failures.add(outcome + " seed=" + seed + " " + file.name() + " "
                        + file.text().replaceAll("\r?\n", "~") + " => " + result);
            }
        }
        System.out.println("text tables: " + counts);
        assertThat(failures).isEmpty();
    }

    private static Outcome retryWithSuggestedOptions(GeneratedFile file, String message) {
        boolean isLoaded = SUGGESTED_OPTIONS.matcher(message).results().anyMatch(match -> {
            ReadOptions options = TextReadOptionsTest.parseOptions(match.group());
            try {
                return readCells(
                                file,
                                Boolean.FALSE.equals(options.header())
                                        ? options.withColumnNames(file.cells().getFirst())
                                        : options)
                        .equals(file.cells());
            } catch (SkyshardException e) {
                return false;
            }
        });
        return isLoaded ? Outcome.LOADED_WITH_SUGGESTED_OPTIONS : Outcome.REFUSED;
    }

    private static List<List<String>> readCells(GeneratedFile file, ReadOptions options) {
        TableFiles.Table table = TableFiles.readTable(
                TableFile.wrapBytes(file.text().getBytes(StandardCharsets.UTF_8), file.name())
                        .withOptions(options),
                Long.MAX_VALUE);
        List<List<String>> cells = new ArrayList<>(List.of(ColumnNames.getNames(table.columns())));
        CsvFormatTest.getRows(table)
                .forEach(row -> cells.add(
                        row.stream().map(value -> Objects.toString(value, "")).toList()));
        return cells;
    }
}
