package org.skyshard.cli.terminal;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;
import org.skyshard.common.client.TapResult;

/** Prints rows in aligned columns. Control characters become spaces, so that no value acts on the terminal. */
public final class TextTable {
    private static final int MAX_ROW_COUNT = 100_000;

    private TextTable() {}

    /** Prints a CSV result, which must fit in memory to be aligned. */
    public static void printResult(TapResult result, PrintStream output) {
        if (result.rowCount() > MAX_ROW_COUNT) {
            throw new SkyshardException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the result has " + result.rowCount() + " rows, and format table shows at most " + MAX_ROW_COUNT
                            + ": use --output or --format csv");
        }
        List<List<@Nullable String>> rows = new ArrayList<>();
        List<String> header = result.forEachCsvRow(rows::add);
        printRows(header, rows, output);
    }

    public static void printRows(
            List<String> header, List<? extends List<? extends @Nullable String>> rows, PrintStream output) {
        int[] widths = header.stream().mapToInt(String::length).toArray();
        for (List<? extends @Nullable String> row : rows) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] =
                        Math.max(widths[column], formatValue(row.get(column)).length());
            }
        }
        printRow(header, widths, output);
        rows.forEach(row -> printRow(row, widths, output));
    }

    public static String formatValue(@Nullable String value) {
        return value == null ? "NULL" : CharMatcher.javaIsoControl().replaceFrom(value, ' ');
    }

    private static void printRow(List<? extends @Nullable String> row, int[] widths, PrintStream output) {
        StringJoiner line = new StringJoiner("  ");
        for (int column = 0; column < widths.length; column++) {
            line.add(Strings.padEnd(formatValue(row.get(column)), widths[column], ' '));
        }
        output.println(line.toString().stripTrailing());
    }
}
