package org.skyshard.ingest.reader;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.skyshard.ingest.reader.input.TableFile;

/** The row count that IRSA's services declare in an IPAC table. */
final class IpacRowCount {
    /**
     * Only IRSA's own spacing. Astropy ({@code KEY=N}) and TOPCAT ({@code KEY = N}) copy the keyword unchanged when they save a
     * subset of the rows.
     */
    private static final Pattern KEYWORD = Pattern.compile("\\\\RowsRetr(?:ie|ei)ved(?:= | += {2}) *(\\d{1,18})\\s*");

    private IpacRowCount() {}

    static void checkRowCount(TableFile file, long rowCount) throws IOException {
        try (FixedWidthLines text = new FixedWidthLines(file)) {
            for (String line; (line = text.readLine()) != null && !line.startsWith("|"); ) {
                Matcher keyword = KEYWORD.matcher(line);
                if (keyword.matches() && Long.parseLong(keyword.group(1)) > rowCount) {
                    throw file.createError("RowsRetrieved declares " + keyword.group(1) + " rows, but the table holds "
                            + rowCount + ": the file is truncated; if the rows were removed on purpose, delete line "
                            + text.getLineNumber());
                }
            }
        }
    }
}
