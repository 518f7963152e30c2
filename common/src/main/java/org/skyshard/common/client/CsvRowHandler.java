package org.skyshard.common.client;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the rows of the TAP service's CSV, in which an empty field is NULL if it is unquoted or the only field. */
final class CsvRowHandler extends AbstractBaseCsvCallbackHandler<List<@Nullable String>> {
    private List<@Nullable String> row = new ArrayList<>();

    @Override
    protected void handleBegin(long lineNumber) {
        row = new ArrayList<>(row.size());
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
        row.add(length == 0 && !quoted ? null : new String(buffer, offset, length));
    }

    @Override
    protected List<@Nullable String> buildRecord() {
        if (row.size() == 1 && "".equals(row.getFirst())) {
            row.set(0, null);
        }
        return row;
    }
}
